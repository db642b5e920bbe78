package capture

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// minMassDeleteCount keeps the deletes of a small collection from suspending erasure.
const minMassDeleteCount = 100

// emptyObjectCollection is the DeleteCount.Collection of the S3 objects that have no file.
const emptyObjectCollection = "empty S3 objects"

// refusal has the reasons why no backup may erase anything until an operator confirms them.
type refusal []*repository.RefusalCause

// readRefusal returns the causes that manifest has reported. manifest may be nil.
func readRefusal(manifest *repository.Manifest) refusal {
	if text := manifest.GetErasureRefusal(); text != "" && len(manifest.RefusalCauses) == 0 {
		return refusal{{Text: text}}
	}
	return slices.Clone(manifest.GetRefusalCauses())
}

func (r refusal) findCause(kind repository.RefusalCause_Kind, collectionName string) int {
	return slices.IndexFunc(r, func(cause *repository.RefusalCause) bool {
		return cause.Kind == kind && cause.Collection == collectionName
	})
}

func (r refusal) hasCause(kind repository.RefusalCause_Kind, collectionName string) bool {
	return r.findCause(kind, collectionName) >= 0
}

// setCause replaces any cause with the same kind and collectionName.
func (r *refusal) setCause(kind repository.RefusalCause_Kind, collectionName, text string) {
	cause := &repository.RefusalCause{Kind: kind, Collection: collectionName, Text: text}
	if index := r.findCause(kind, collectionName); index >= 0 {
		(*r)[index] = cause
	} else {
		*r = append(*r, cause)
	}
}

// addDivergence sets a cause whose description follows the start time of manifest.
func (r *refusal) addDivergence(manifest *repository.Manifest, kind repository.RefusalCause_Kind, description string) {
	r.setCause(kind, "", fmt.Sprintf("a diverged history: before %s, %s", manifest.GetStartTime().Format(time.RFC3339), description))
}

func (r refusal) joinTexts() string {
	var texts []string
	for _, cause := range r {
		texts = append(texts, cause.Text)
	}
	return strings.Join(texts, "; and ")
}

// addMissingFiles adds a cause if a volume of manifest has files that the cluster has lost.
func (r *refusal) addMissingFiles(manifest *repository.Manifest) (isAdded bool) {
	missingCount := manifest.CountMissingFiles()
	if missingCount > 0 {
		description := fmt.Sprintf("the cluster had neither saved nor deleted %d files of the backup", missingCount)
		r.addDivergence(manifest, repository.RefusalCause_MISSING_FILES, description)
	}
	return missingCount > 0
}

// hasUnexplainedDrops reports whether the cluster may have lost files since a backup last read their volume.
func (b *backup) hasUnexplainedDrops() bool {
	// The previous backup may have read its volumes before a divergence during its run, and has not read the unavailable ones.
	mayPrecedeDivergence := b.previous.GetCluster().GetHasDiverged() || b.previous.GetHasRecordsBeforeDivergence()
	mayLackWaivers := version.Cluster(b.previous.GetCluster().GetClusterVersion()) < version.Cluster5 && b.start.Position.GetLossEpoch() != 0
	// A declaration of loss removes no commit from the log, which lists the volumes that a waiver then drops.
	return b.start.HasDiverged && !b.start.ContinuesLog || mayPrecedeDivergence || mayLackWaivers
}

// hasDeletesByDrop reports whether a dropped volume of manifest had live files in the previous backup.
func (b *backup) hasDeletesByDrop(manifest *repository.Manifest) bool {
	return slices.ContainsFunc(manifest.Volumes, func(summary *repository.VolumeSummary) bool {
		return summary.IsDropped && b.previous.FindVolume(summary.Volume).GetLiveCount() > 0
	})
}

// listRecentDeletes returns those deletes of the previous manifest that still count toward a mass delete.
func (b *backup) listRecentDeletes() []*repository.DeleteCount {
	// During a refusal, nothing is erased, so a confirmation would also cover the deletes before the retention period.
	isRefused := b.previous.GetErasureRefusal() != ""
	return slices.DeleteFunc(slices.Clone(b.previous.GetRecentDeletes()), func(count *repository.DeleteCount) bool {
		if isRefused {
			return b.confirmed.hasCause(repository.RefusalCause_MASS_DELETE, count.Collection)
		}
		return count.TimeMs <= b.start.EarliestTimeMs-b.Retention.Milliseconds()
	})
}

// addMassDeletes sets manifest.RecentDeletes, and adds or updates a cause for each collection with a mass delete.
func (b *backup) addMassDeletes(manifest *repository.Manifest, causes *refusal) {
	liveCounts, newCounts, deletedCounts := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, summary := range manifest.Volumes {
		liveCounts[summary.Collection] += summary.LiveCount
		if previousCount := b.previous.FindVolume(summary.Volume).GetDeletedCount(); summary.DeletedCount > previousCount {
			newCounts[summary.Collection] += summary.DeletedCount - previousCount
		}
	}
	liveCounts[emptyObjectCollection] = manifest.Index.GetObjectCount()
	removedCount, previous := manifest.Index.GetRemovedEmptyObjectCount(), b.previous.GetIndex()
	if indexcopy.GetCurrentPoint(previous) != nil && removedCount > previous.RemovedEmptyObjectCount {
		newCounts[emptyObjectCollection] = removedCount - previous.RemovedEmptyObjectCount
	}
	manifest.RecentDeletes = b.listRecentDeletes()
	for _, name := range slices.Sorted(maps.Keys(newCounts)) {
		count := &repository.DeleteCount{TimeMs: manifest.StartTimeMs, Collection: name, FileCount: newCounts[name]}
		manifest.RecentDeletes = append(manifest.RecentDeletes, count)
	}
	for _, count := range manifest.RecentDeletes {
		deletedCounts[count.Collection] += count.FileCount
	}
	for _, name := range slices.Sorted(maps.Keys(deletedCounts)) {
		deletedCount, totalCount := deletedCounts[name], deletedCounts[name]+liveCounts[name]
		needsReport := deletedCount >= minMassDeleteCount && 100*float64(deletedCount) > b.MassDeletePercent*float64(totalCount)
		if causes.hasCause(repository.RefusalCause_MASS_DELETE, name) {
			needsReport = newCounts[name] > 0
		}
		if needsReport {
			share := fmt.Sprintf("%d of the %d files of the collection %q", deletedCount, totalCount, collection.FormatName(name))
			if name == emptyObjectCollection {
				share = fmt.Sprintf("%d empty objects of the %d S3 objects", deletedCount, totalCount)
			}
			text := fmt.Sprintf("a mass delete: before %s, %s were deleted", manifest.GetStartTime().Format(time.RFC3339), share)
			causes.setCause(repository.RefusalCause_MASS_DELETE, name, text)
		}
	}
}

// isErasureSuspended reports whether manifest has to keep every file of the previous one.
func isErasureSuspended(manifest *repository.Manifest) bool {
	return manifest.ErasureRefusal != "" || manifest.Omission != ""
}

// erasesFiles reports whether run may erase a file of the previous manifest.
func (b *backup) erasesFiles(run *repository.Run) bool {
	return slices.ContainsFunc(b.previous.GetVolumes(), func(summary *repository.VolumeSummary) bool { return hasErasableFiles(summary, run) })
}

// getTimeLimitMs returns a time after every delete that an earlier backup has found. A stored time above it comes from
// a fast clock, and is lowered. There is no limit while the clocks are behind a time that has passed before.
func (b *backup) getTimeLimitMs() int64 {
	if b.start.GetLatestTimeMs() < max(1, b.previous.GetStartTimeMs(), b.previous.GetFullCleanupTimeMs()) {
		return math.MaxInt64
	}
	return b.start.LatestTimeMs
}

// hasErasableFiles accepts a nil summary.
func hasErasableFiles(summary *repository.VolumeSummary, run *repository.Run) bool {
	return summary.GetOldestDeletionMs() != 0 && summary.OldestDeletionMs <= run.ErasureTimeMs
}
