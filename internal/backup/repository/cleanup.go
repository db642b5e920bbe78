package repository

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentCleanups = 32

// CleanUp deletes the objects that the committed manifest no longer needs. It does nothing if it has finished before.
// Until it has, the previous manifest and the objects of the generation's runs remain, so it may be interrupted.
func (r *Repository) CleanUp(ctx context.Context, manifest *Manifest) error {
	runNames, runErr := r.listNames(ctx, formatRunDirectory(manifest.Generation))
	manifestNames, err := r.listNames(ctx, manifestDirectory)
	manifestNames = slices.DeleteFunc(manifestNames, func(name string) bool {
		currentName := formatManifestName(manifest.Generation)
		return name == currentName || name > currentName && !strings.HasPrefix(name, currentName)
	})
	if err := cmp.Or(runErr, err); err != nil || len(runNames)+len(manifestNames) == 0 {
		return err
	}
	// An object that only a damaged manifest or record names stays.
	previous := new(Manifest)
	if err := r.readMessage(ctx, formatManifestName(manifest.Generation-1), previous); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if err := r.deleteReplacedObjects(ctx, previous, manifest); err != nil {
		return err
	}
	if err := r.deleteUnusedObjects(ctx, manifest); err != nil {
		return err
	}
	return r.deleteObjects(ctx, slices.Concat(manifestNames, runNames), nil)
}

// listUsedNames returns the objects of a volume in manifest, or of its index if volume is 0.
func (r *Repository) listUsedNames(ctx context.Context, manifest *Manifest, volume uint32) (names []string, err error) {
	if volume == 0 {
		for _, file := range manifest.Index.GetFiles() {
			names = append(names, file.Object.GetName())
		}
		return names, nil
	}
	summary := manifest.FindVolume(volume)
	if summary == nil {
		return nil, nil
	}
	record, err := r.ReadVolume(ctx, summary)
	if err != nil {
		return nil, err
	}
	for _, segment := range record.Segments {
		for index := range segment.countChunks() {
			names = append(names, formatChunkName(segment.Name, index))
		}
	}
	return append(names, summary.Record.Name), nil
}

func ignoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// deleteReplacedObjects deletes the objects of previous that manifest lacks.
func (r *Repository) deleteReplacedObjects(ctx context.Context, previous, manifest *Manifest) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCleanups)
	deleteReplaced := func(volume uint32) error {
		names, previousErr := r.listUsedNames(ctx, previous, volume)
		usedNames, err := r.listUsedNames(ctx, manifest, volume)
		if err := cmp.Or(previousErr, err); err != nil || len(names) == 0 {
			return ignoreDamage(err)
		}
		// A record goes last, since only it names its segments.
		if err := r.deleteObjects(ctx, names[:len(names)-1], usedNames); err != nil {
			return err
		}
		return r.deleteObjects(ctx, names[len(names)-1:], usedNames)
	}
	group.Go(func() error { return deleteReplaced(0) })
	for _, summary := range previous.Volumes {
		if summary.Record.GetName() != manifest.FindVolume(summary.Volume).GetRecord().GetName() {
			group.Go(func() error { return deleteReplaced(summary.Volume) })
		}
	}
	return group.Wait()
}

// deleteUnusedObjects deletes what failed and concurrent runs have written in the generation of manifest.
func (r *Repository) deleteUnusedObjects(ctx context.Context, manifest *Manifest) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCleanups)
	var volume uint64
	var names []string
	startVolume := func() {
		if volume, names := uint32(volume), names; len(names) > 0 {
			group.Go(func() error {
				usedNames, err := r.listUsedNames(ctx, manifest, volume)
				if err != nil {
					return ignoreDamage(err)
				}
				return r.deleteObjects(ctx, names, usedNames)
			})
		}
	}
	directory := formatDataDirectory(manifest.Generation)
	err := r.target.List(ctx, directory, func(name string) error {
		volumeText, _, _ := strings.Cut(strings.TrimPrefix(name, directory), "/")
		if nextVolume, err := strconv.ParseUint(volumeText, 10, 32); err == nil {
			if nextVolume != volume {
				startVolume()
				volume, names = nextVolume, nil
			}
			names = append(names, name)
		}
		return nil
	})
	startVolume()
	return cmp.Or(group.Wait(), err)
}

// deleteObjects deletes the names that usedNames lacks. It sorts usedNames.
func (r *Repository) deleteObjects(ctx context.Context, names, usedNames []string) error {
	slices.Sort(usedNames)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCleanups)
	for _, name := range names {
		if _, isUsed := slices.BinarySearch(usedNames, name); !isUsed {
			group.Go(func() error { return r.target.Delete(ctx, name) })
		}
	}
	return group.Wait()
}
