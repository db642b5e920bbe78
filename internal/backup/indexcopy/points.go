package indexcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/index/archive"
)

// GetCurrentPoint returns the state of the last backup, or nil if the index had none.
func GetCurrentPoint(saved *repository.IndexBackup) *repository.IndexPoint {
	if points := saved.GetPoints(); len(points) > 0 && points[len(points)-1].SupersededTimeMs == 0 {
		return points[len(points)-1]
	}
	return nil
}

// needsFile reports whether file was in the archive when a backup took point.
func needsFile(point *repository.IndexPoint, file *repository.IndexFile) bool {
	if point.SupersededTimeMs == 0 {
		return file.SupersededTimeMs == 0
	}
	return file.AddedTimeMs < point.SupersededTimeMs && (file.SupersededTimeMs == 0 || file.SupersededTimeMs >= point.SupersededTimeMs)
}

// listPointFiles omits the files of other points. After a rollback, those have other commands under the same sequences.
func listPointFiles(saved *repository.IndexBackup, point *repository.IndexPoint) []*repository.IndexFile {
	return slices.DeleteFunc(slices.Clone(saved.Files), func(file *repository.IndexFile) bool { return !needsFile(point, file) })
}

// DescribeDivergence returns why the point of saved does not continue the current one of previous, or "".
func DescribeDivergence(previous, saved *repository.IndexBackup) string {
	switch earlier, later := GetCurrentPoint(previous), GetCurrentPoint(saved); {
	case earlier == nil || later == nil:
		return ""
	case later.HistoryId != earlier.HistoryId:
		return "the name index was restored or replaced"
	case later.Sequence < earlier.Sequence:
		return fmt.Sprintf("the name index went back from command %d to %d", earlier.Sequence, later.Sequence)
	}
	return ""
}

// MarkReplacedPoints updates IsReplaced in previous, which may be nil, given the next state of the index. isConfirmed clears the earlier marks.
// It reports whether it has added one.
func MarkReplacedPoints(previous, saved *repository.IndexBackup, isConfirmed bool) (isMarked bool) {
	earlier, later := GetCurrentPoint(previous), GetCurrentPoint(saved)
	continuesPoint := func(point *repository.IndexPoint) bool {
		hasSameRoot := later.GetParentHistoryId() != 0 && later.RootHistoryId != 0 && later.RootHistoryId == cmp.Or(point.RootHistoryId, point.HistoryId)
		return later != nil && (later.HistoryId == point.HistoryId || later.ParentHistoryId == point.HistoryId || hasSameRoot)
	}
	// The restore of any history that the backup knows is an operator's choice to give up the later objects.
	// Without a root, only the parent shows that: an empty start and two restores before cluster version 5 equal three restores.
	mayRestorePoint := func(point *repository.IndexPoint) bool {
		mayShareRoot := later.RootHistoryId != 0 && point.RootHistoryId == 0 && later.RootHistoryId <= point.HistoryId // A restore raises the id.
		return mayShareRoot || continuesPoint(point)
	}
	mayBeRestored := later.GetParentHistoryId() != 0 && slices.ContainsFunc(previous.GetPoints(), mayRestorePoint)
	isMarked = earlier != nil && !earlier.IsReplaced && !mayBeRestored && !continuesPoint(earlier)
	for _, point := range previous.GetPoints() {
		point.IsReplaced = point.IsReplaced && !isConfirmed && !continuesPoint(point)
	}
	if isMarked {
		earlier.IsReplaced = true
	}
	return isMarked
}

// HasReplacedPoint reports whether saved, which may be nil, has the live objects of an index that was replaced by an empty one.
func HasReplacedPoint(saved *repository.IndexBackup) bool {
	return slices.ContainsFunc(saved.GetPoints(), (*repository.IndexPoint).GetIsReplaced)
}

// Merge returns saved, with the points of previous. Either may be nil. savedTimeMs follows the point of saved.
// garbageWatermarkMs is schema.QueryResult.GarbageWatermarkMs from before the volumes were listed.
func Merge(previous, saved *repository.IndexBackup, savedTimeMs, garbageWatermarkMs int64) *repository.IndexBackup {
	for _, file := range previous.GetFiles() {
		savedTimeMs = max(savedTimeMs, file.AddedTimeMs+1, file.SupersededTimeMs+1) // needsFile relies on the order of the times.
	}
	merged := &repository.IndexBackup{
		AccessKeys: saved.GetAccessKeys(), ObjectCount: saved.GetObjectCount(), RemovedEmptyObjectCount: saved.GetRemovedEmptyObjectCount(),
	}
	bySourceID := map[string]*repository.IndexFile{}
	for _, file := range saved.GetFiles() {
		file = &repository.IndexFile{Name: file.Name, Object: file.Object, SourceId: file.SourceId, AddedTimeMs: savedTimeMs}
		merged.Files, bySourceID[file.SourceId] = append(merged.Files, file), file
	}
	for _, file := range previous.GetFiles() {
		if kept := bySourceID[file.SourceId]; kept != nil && kept.Name == file.Name && file.SupersededTimeMs == 0 {
			kept.AddedTimeMs = file.AddedTimeMs
			continue
		}
		file = proto.CloneOf(file)
		file.SupersededTimeMs = cmp.Or(file.SupersededTimeMs, savedTimeMs)
		merged.Files = append(merged.Files, file)
	}
	for _, point := range previous.GetPoints() {
		point = proto.CloneOf(point)
		point.SupersededTimeMs = cmp.Or(point.SupersededTimeMs, savedTimeMs)
		if point.CollectedTimeMs == 0 && !point.IsReplaced && point.SupersededTimeMs < garbageWatermarkMs {
			point.CollectedTimeMs = savedTimeMs
		}
		merged.Points = append(merged.Points, point)
	}
	merged.Points = append(merged.Points, saved.GetPoints()...)
	return merged
}

// LimitTimes returns a copy of saved, which may be nil, whose times above limitMs are lowered to the milliseconds
// that follow it. Their order stays, since needsFile relies on it.
func LimitTimes(saved *repository.IndexBackup, limitMs int64) *repository.IndexBackup {
	saved = proto.CloneOf(saved)
	fieldsByTime := map[int64][]*int64{}
	addFields := func(fields ...*int64) {
		for _, field := range fields {
			if *field > limitMs {
				fieldsByTime[*field] = append(fieldsByTime[*field], field)
			}
		}
	}
	for _, file := range saved.GetFiles() {
		addFields(&file.AddedTimeMs, &file.SupersededTimeMs)
	}
	for _, point := range saved.GetPoints() {
		addFields(&point.SupersededTimeMs, &point.CollectedTimeMs)
	}
	for rank, timeMs := range slices.Sorted(maps.Keys(fieldsByTime)) {
		for _, field := range fieldsByTime[timeMs] {
			*field = limitMs + 1 + int64(rank)
		}
	}
	return saved
}

// ErasePoints removes the points whose retention has started up to erasureTimeMs. It starts when a backup has counted the
// deletes of their files, which the index delays, so no name is erased before a mass delete of its object is reported.
func ErasePoints(merged *repository.IndexBackup, erasureTimeMs int64) {
	merged.Points = slices.DeleteFunc(merged.Points, func(point *repository.IndexPoint) bool {
		return point.CollectedTimeMs != 0 && point.CollectedTimeMs <= erasureTimeMs
	})
	removeUnusedFiles(merged)
}

func removeUnusedFiles(merged *repository.IndexBackup) {
	merged.Files = slices.DeleteFunc(merged.Files, func(file *repository.IndexFile) bool {
		return !slices.ContainsFunc(merged.Points, func(point *repository.IndexPoint) bool { return needsFile(point, file) })
	})
}

// RemoveDamagedPoints removes the damaged files of superseded points, and the points that cannot be rebuilt without them.
func RemoveDamagedPoints(ctx context.Context, source *repository.Repository, merged *repository.IndexBackup) error {
	var intact []*repository.IndexFile
	for _, file := range merged.Files {
		if file.SupersededTimeMs != 0 {
			if _, err := source.ReadObject(ctx, file.Object); errors.Is(err, repository.ErrDamaged) {
				continue
			} else if err != nil {
				return err
			}
		}
		intact = append(intact, file)
	}
	merged.Files = intact
	merged.Points = slices.DeleteFunc(merged.Points, func(point *repository.IndexPoint) bool {
		// The reader only looks at the names of the files.
		files := savedArchive{repository: source, files: listPointFiles(merged, point)}
		_, err := archive.NewReader(ctx, files, archive.Point{HistoryID: point.HistoryId, Sequence: point.Sequence})
		return err != nil
	})
	removeUnusedFiles(merged)
	return ctx.Err()
}
