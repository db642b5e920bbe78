package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

// The data directory may be on a disk of its own. While that is unmounted, writes succeed, and the next mount hides their objects.

const maxConcurrentChecks = 32

var errObjectFound = errors.New("the listing has an object")

// CheckDataDirectory fails if manifest, which may be nil, names objects, and the target has none of its generation or an earlier one.
func (r *Repository) CheckDataDirectory(ctx context.Context, manifest *Manifest) error {
	if len(manifest.GetVolumes())+len(manifest.GetIndex().GetFiles()) == 0 {
		return nil
	}
	err := r.visitObjects(ctx, dataDirectory, func(name string) error {
		if generation, _ := parseNameElement(name, 1); generation <= manifest.Generation {
			return errObjectFound
		}
		return nil
	})
	if errors.Is(err, errObjectFound) {
		return nil
	} else if err != nil {
		return err
	}
	return r.explainAbsence(ctx, manifest.Generation, fmt.Errorf("%w: %s has no object of backup %d; mount its file system, or back up to a new target if that is lost",
		target.ErrUnavailable, dataDirectory, manifest.Generation))
}

// CheckLastObjects is CheckDataDirectory for a backup that builds on manifest. It also refuses an outdated copy of the directory,
// which has none of the records and index files that manifest names in some generation. Those of repairedVolumes may be missing.
func (r *Repository) CheckLastObjects(ctx context.Context, manifest *Manifest, repairedVolumes []uint32) error {
	if err := r.CheckDataDirectory(ctx, manifest); err != nil {
		return err
	}
	names, generations := map[string]bool{}, map[uint64]bool{}
	addObject := func(volume uint32, name string) {
		if generation, isValid := parseNameElement(name, 1); isValid && !slices.Contains(repairedVolumes, volume) {
			names[name], generations[generation] = true, true
		}
	}
	for _, summary := range manifest.GetVolumes() {
		addObject(summary.Volume, summary.Record.GetName())
	}
	for _, file := range manifest.GetIndex().GetFiles() {
		addObject(0, file.Object.GetName())
	}
	missing, err := r.listMissingDirectories(ctx, slices.Sorted(maps.Keys(generations)), names)
	if err != nil || len(missing) == 0 {
		return err
	}
	return r.explainAbsence(ctx, manifest.Generation, fmt.Errorf(`%w: %s lacks the objects that backup %d needs (incomplete directories: at least %d); `+
		`if a mount or an unmount has hidden them, copy the whole hidden %s to the current file system, `+
		`or else run "smalti backup verify", and pass the volumes that it names to --repair`,
		ErrDamaged, missing[0], manifest.Generation, len(missing), dataDirectory))
}

// listMissingDirectories returns the data directories of generations that have none of names.
func (r *Repository) listMissingDirectories(ctx context.Context, generations []uint64, names map[string]bool) ([]string, error) {
	missing := make([]string, len(generations))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index, generation := range generations {
		group.Go(func() error {
			err := r.target.List(ctx, formatDataDirectory(generation), func(name string) error {
				if names[name] {
					return errObjectFound
				}
				return nil
			})
			if errors.Is(err, errObjectFound) {
				return nil
			}
			missing[index] = formatDataDirectory(generation)
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(missing, func(directory string) bool { return directory == "" }), err
}

// explainAbsence returns cause, unless the cleanup of a generation after lastGeneration may have deleted objects.
func (r *Repository) explainAbsence(ctx context.Context, lastGeneration uint64, cause error) error {
	if last, err := r.FindLastGeneration(ctx); err != nil || last > lastGeneration {
		return cmp.Or(err, ErrSuperseded)
	}
	return cause
}

// CheckNewObjects precedes the commit of manifest. It fails if the target lacks an object of its generation, or previous fails CheckLastObjects.
func (r *Repository) CheckNewObjects(ctx context.Context, manifest, previous *Manifest, repairedVolumes []uint32) error {
	missing, err := r.FindMissingWork(ctx, manifest.Generation, &Progress{Volumes: manifest.Volumes, IndexFiles: manifest.Index.GetFiles()})
	if err != nil {
		return err
	}
	if len(missing.Volumes)+len(missing.IndexFiles) > 0 {
		return r.explainAbsence(ctx, previous.GetGeneration(), fmt.Errorf("%w: %s lacks new objects of %d volumes and %d index files; mount its file system, and run the backup again",
			target.ErrUnavailable, formatDataDirectory(manifest.Generation), len(missing.Volumes), len(missing.IndexFiles)))
	}
	return r.CheckLastObjects(ctx, previous, repairedVolumes)
}

// FindMissingWork returns the elements of work that need an object of generation which the target lacks.
func (r *Repository) FindMissingWork(ctx context.Context, generation uint64, work *Progress) (*Progress, error) {
	directory, byVolume := formatDataDirectory(generation), map[uint32]*Progress{}
	getVolumeWork := func(volume uint32) *Progress {
		if byVolume[volume] == nil {
			byVolume[volume] = new(Progress)
		}
		return byVolume[volume]
	}
	for _, summary := range work.Volumes {
		if strings.HasPrefix(summary.Record.GetName(), directory) {
			getVolumeWork(summary.Volume).Volumes = []*VolumeSummary{summary}
		}
	}
	for _, segment := range work.Segments {
		volumeWork := getVolumeWork(segment.Volume)
		volumeWork.Segments = append(volumeWork.Segments, segment)
	}
	for _, file := range work.IndexFiles {
		if strings.HasPrefix(file.Object.GetName(), directory) {
			indexWork := getVolumeWork(0)
			indexWork.IndexFiles = append(indexWork.IndexFiles, file)
		}
	}
	var mutex sync.Mutex
	missing := new(Progress)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for volume, volumeWork := range byVolume {
		group.Go(func() error {
			err := r.removePresentWork(ctx, formatVolumeDirectory(generation, volume), volumeWork)
			mutex.Lock()
			defer mutex.Unlock()
			missing.Volumes = append(missing.Volumes, volumeWork.Volumes...)
			missing.Segments = append(missing.Segments, volumeWork.Segments...)
			missing.IndexFiles = append(missing.IndexFiles, volumeWork.IndexFiles...)
			return err
		})
	}
	return missing, group.Wait()
}

// removePresentWork removes the elements of work whose objects below directory all exist, with their sizes. work has at most one summary.
func (r *Repository) removePresentWork(ctx context.Context, directory string, work *Progress) error {
	sizes := map[string]int64{}
	if err := r.addSizes(ctx, directory, sizes); err != nil {
		return err
	}
	var readErr error
	isPresent := func(object *ObjectRef) bool {
		size, isListed := sizes[object.Name]
		if isListed && size != object.getStoredSize() {
			_, err := r.ReadObject(ctx, object)
			readErr = cmp.Or(readErr, ignoreDamage(err))
			return err == nil
		}
		return isListed || !strings.HasPrefix(object.Name, directory)
	}
	lacksChunk := func(segment *StoredSegment) bool {
		for index := range segment.countChunks() {
			if !isPresent(segment.describeChunk(index)) {
				return true
			}
		}
		return false
	}
	work.IndexFiles = slices.DeleteFunc(work.IndexFiles, func(file *IndexFile) bool { return isPresent(file.Object) })
	work.Segments = slices.DeleteFunc(work.Segments, func(pending *PendingSegment) bool {
		segment, err := DecodeSegment(pending.Segment)
		return err == nil && !lacksChunk(segment)
	})
	if len(work.Volumes) == 0 {
		return readErr
	}
	record, err := r.ReadVolume(ctx, work.Volumes[0])
	if err == nil && !slices.ContainsFunc(record.Segments, lacksChunk) {
		work.Volumes = nil
	}
	return cmp.Or(readErr, ignoreDamage(err))
}
