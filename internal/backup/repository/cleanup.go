package repository

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentCleanups = 32

// objectNamePattern matches the names that a backup writes below its directories, and their temporary files.
var objectNamePattern = regexp.MustCompile(`^(manifests/\d{10}|data/\d{10}/\d{10}/[A-Z2-7]{26,}(\.\d+)?|` +
	`runs/\d{10}/(run-\d+-[0-9a-f]{16}|progress-\d{20}-[A-Z2-7]{26,}|range-[0-9a-f]{16}-\d{10}-\d{10}|commit-[0-9a-f]{16}))(\.[A-Z2-7]{26,}\.tmp)?$`)

// visitObjects is target.Target.List without the files of other programs.
func (r *Repository) visitObjects(ctx context.Context, directory string, visit func(name string) error) error {
	return r.target.List(ctx, directory, func(name string) error {
		if !objectNamePattern.MatchString(name) {
			return nil
		}
		return visit(name)
	})
}

// CleanUp deletes the objects that the committed manifest no longer needs. It does nothing if it has finished before.
// Until it has, the previous manifest and the objects of the runs remain, so it may be interrupted.
// After ErrContested, the cleanup of the next generation does its work.
func (r *Repository) CleanUp(ctx context.Context, manifest *Manifest) error {
	runNames, runGenerations, runErr := r.listFinishedRuns(ctx, manifest.Generation)
	manifestNames, err := r.listNames(ctx, manifestDirectory)
	manifestNames = slices.DeleteFunc(manifestNames, func(name string) bool {
		currentName := formatManifestName(manifest.Generation)
		return !objectNamePattern.MatchString(name) || name == currentName || name > currentName && !strings.HasPrefix(name, currentName)
	})
	if err := cmp.Or(runErr, err); err != nil || len(runNames)+len(manifestNames) == 0 {
		return err
	}
	if err := r.checkUncontested(ctx, manifest, runNames); err != nil {
		return err
	}
	previous := new(Manifest)
	if err := r.readMessage(ctx, formatManifestName(manifest.Generation-1), previous); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	hasDamagedRecord, err := r.deleteReplacedObjects(ctx, previous, manifest)
	if err != nil {
		return err
	}
	var directories []string
	for _, generation := range slices.Compact(append(runGenerations, manifest.Generation)) {
		directories = append(directories, formatDataDirectory(generation))
	}
	// Only a listing finds the segments of a damaged record, and the objects that a contested generation has replaced.
	followsContest := slices.ContainsFunc(manifestNames, func(name string) bool { return name < formatManifestName(manifest.Generation-1) })
	if hasDamagedRecord || followsContest || manifest.FullCleanupTimeMs == manifest.StartTimeMs {
		directories = []string{dataDirectory}
	}
	for _, directory := range directories {
		if err := r.deleteUnusedObjects(ctx, manifest, directory); err != nil {
			return err
		}
	}
	return r.deleteObjects(ctx, slices.Concat(manifestNames, runNames), nil)
}

// listFinishedRuns returns the objects of the runs up to lastGeneration, and their generations in ascending order.
// A run that others have overtaken writes progress to its generation until it ends, which shows where its data is.
func (r *Repository) listFinishedRuns(ctx context.Context, lastGeneration uint64) (names []string, generations []uint64, err error) {
	err = r.visitObjects(ctx, runDirectory, func(name string) error {
		if generation, isValid := parseNameElement(name, 1); isValid && generation <= lastGeneration {
			names, generations = append(names, name), append(generations, generation)
		}
		return nil
	})
	return names, generations, err
}

// parseNameElement returns the number that is the element with index in the path name.
func parseNameElement(name string, index int) (number uint64, isValid bool) {
	elements := strings.Split(name, "/")
	if index >= len(elements) {
		return 0, false
	}
	number, err := strconv.ParseUint(elements[index], 10, 32)
	return number, err == nil
}

// listUsedObjects returns the objects of a volume in manifest, or of its index if volume is 0.
func (r *Repository) listUsedObjects(ctx context.Context, manifest *Manifest, volume uint32) (objects []*ObjectRef, err error) {
	if volume == 0 {
		for _, file := range manifest.Index.GetFiles() {
			objects = append(objects, file.Object)
		}
		return objects, nil
	}
	summary := manifest.FindVolume(volume)
	if summary == nil {
		return nil, nil
	}
	record, err := r.ReadVolume(ctx, summary)
	if err != nil {
		return nil, err
	}
	return record.listObjects(summary), nil
}

// listUsedNames returns the names of listUsedObjects.
func (r *Repository) listUsedNames(ctx context.Context, manifest *Manifest, volume uint32) (names []string, err error) {
	objects, err := r.listUsedObjects(ctx, manifest, volume)
	for _, object := range objects {
		names = append(names, object.GetName())
	}
	return names, err
}

func ignoreDamage(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// deleteReplacedObjects deletes the objects of previous that manifest lacks, except those of a damaged record.
func (r *Repository) deleteReplacedObjects(ctx context.Context, previous, manifest *Manifest) (hasDamagedRecord bool, _ error) {
	var isDamageFound atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCleanups)
	deleteReplaced := func(volume uint32) error {
		names, previousErr := r.listUsedNames(ctx, previous, volume)
		if errors.Is(previousErr, ErrDamaged) {
			isDamageFound.Store(true)
		}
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
	err := group.Wait()
	return isDamageFound.Load(), err
}

// deleteUnusedObjects deletes the objects below directory that manifest lacks, except those of later generations.
func (r *Repository) deleteUnusedObjects(ctx context.Context, manifest *Manifest, directory string) error {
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
	err := r.visitObjects(ctx, directory, func(name string) error {
		generation, hasGeneration := parseNameElement(name, 1)
		if nextVolume, hasVolume := parseNameElement(name, 2); hasGeneration && hasVolume && generation <= manifest.Generation {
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
