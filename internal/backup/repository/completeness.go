package repository

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

// A backup keeps objects of all earlier generations. One listing shows that they exist, with one digest in memory for each volume.

// namesPerPage is the number of objects in one response of an S3 store.
const namesPerPage = 1000

var errListingStopped = errors.New("the listing has reached its limit")

func hashObject(name string, size int64) uint64 { return xxh3.HashStringSeed(name, uint64(size)) }

func (o *ObjectRef) getStoredSize() int64 { return int64(getCiphertextLength(o.GetLength())) }

// ComputeObjectDigest returns the sum of a hash of the name and the stored size of each distinct object.
func ComputeObjectDigest(objects []*ObjectRef) (digest uint64) {
	isAdded := map[string]bool{}
	for _, object := range objects {
		if !isAdded[object.GetName()] {
			isAdded[object.GetName()] = true
			digest += hashObject(object.GetName(), object.getStoredSize())
		}
	}
	return digest
}

// CheckKeptObjects looks for the objects that manifest keeps from previous, which may be nil. It calls onFailure concurrently
// for each volume with a missing or truncated one, and 0 stands for the index. An error of onFailure ends the check.
// It adds the ObjectDigest to the summaries that manifest keeps from release 0.4.0.
func (r *Repository) CheckKeptObjects(ctx context.Context, manifest, previous *Manifest, onFailure func(volume uint32, cause error) error) error {
	if previous == nil {
		return nil
	}
	listing := &digestListing{repository: r, manifest: previous, digests: map[uint32]uint64{}}
	if err := listing.listAllGenerations(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, volume := range previous.listObjectOwners() {
		group.Go(func() error {
			err := r.checkKeptVolume(ctx, manifest, previous, volume, listing.digests[volume])
			if IsObjectFailure(err) {
				return onFailure(volume, err)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	return group.Wait()
}

// listObjectOwners returns 0, which stands for the index, and the ids of all volumes.
func (m *Manifest) listObjectOwners() []uint32 {
	ids := []uint32{0}
	for _, summary := range m.Volumes {
		ids = append(ids, summary.Volume)
	}
	return ids
}

// checkKeptVolume reads no object if listedDigest is the digest of volume in previous.
func (r *Repository) checkKeptVolume(ctx context.Context, manifest, previous *Manifest, volume uint32, listedDigest uint64) error {
	previousSummary := previous.FindVolume(volume)
	expectedDigest := previousSummary.GetObjectDigest()
	if expectedDigest == 0 {
		objects, err := r.listUsedObjects(ctx, previous, volume)
		if IsObjectFailure(err) {
			return r.checkEachObject(ctx, manifest, volume)
		} else if err != nil {
			return err
		}
		expectedDigest = ComputeObjectDigest(objects)
		if summary := manifest.FindVolume(volume); summary != nil && summary.Record.GetName() == previousSummary.Record.GetName() {
			summary.ObjectDigest = expectedDigest
		}
	}
	if listedDigest == expectedDigest {
		return nil
	}
	// The listing may have unused objects, and the run may have replaced the missing ones.
	return r.checkEachObject(ctx, manifest, volume)
}

// checkEachObject reads each object of volume that the target does not list with its size, so only a failed read counts as damage.
func (r *Repository) checkEachObject(ctx context.Context, manifest *Manifest, volume uint32) error {
	objects, err := r.listUsedObjects(ctx, manifest, volume)
	if err != nil {
		return err
	}
	isListed, sizes := map[string]bool{}, map[string]int64{}
	for _, object := range objects {
		if directory := path.Dir(object.GetName()) + "/"; !isListed[directory] {
			isListed[directory] = true
			if err := r.addSizes(ctx, directory, sizes); err != nil {
				return err
			}
		}
		if sizes[object.GetName()] != object.getStoredSize() {
			if _, err := r.ReadObject(ctx, object); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSizes adds the objects below directory to sizes, by name.
func (r *Repository) addSizes(ctx context.Context, directory string, sizes map[string]int64) error {
	return r.target.ListSizes(ctx, directory, func(name string, size int64) error {
		sizes[name] = size
		return nil
	})
}

// digestListing computes ComputeObjectDigest of each volume from the objects that the target has up to the generation of manifest.
type digestListing struct {
	repository *Repository
	manifest   *Manifest

	mutex   sync.Mutex
	digests map[uint32]uint64
}

// volumeDirectory is the directory of one volume in one generation.
type volumeDirectory struct {
	generation uint64
	volume     uint32
}

// listAllGenerations splits a long listing by generation, and a long one of a generation by volume.
func (l *digestListing) listAllGenerations(ctx context.Context) error {
	volumes := l.manifest.listObjectOwners()
	// The pages of one listing are sequential. This many take as long as the concurrent listings of all volumes.
	maxNameCount := namesPerPage * (1 + len(volumes)/maxConcurrentChecks)
	first, err := l.addDirectory(ctx, dataDirectory, maxNameCount)
	if err != nil || first == nil {
		return err
	}
	remainders := make([]*volumeDirectory, 1+l.manifest.Generation-first.generation)
	remainders[0] = first
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for index := 1; index < len(remainders) && groupCtx.Err() == nil; index++ {
		group.Go(func() (err error) {
			remainders[index], err = l.addDirectory(groupCtx, formatDataDirectory(first.generation+uint64(index)), maxNameCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	group, groupCtx = errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, remainder := range remainders {
		for index := 0; remainder != nil && index < len(volumes) && groupCtx.Err() == nil; index++ {
			if volume := volumes[index]; volume >= remainder.volume {
				group.Go(func() error {
					_, err := l.addDirectory(groupCtx, formatVolumeDirectory(remainder.generation, volume), maxNameCount)
					return err
				})
			}
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// addDirectory lists directory. After maxNameCount objects, it stops at the next volume directory, and returns that as remainder.
func (l *digestListing) addDirectory(ctx context.Context, directory string, maxNameCount int) (remainder *volumeDirectory, _ error) {
	var last volumeDirectory
	nameCount := 0
	err := l.repository.target.ListSizes(ctx, directory, func(name string, size int64) error {
		if !objectNamePattern.MatchString(name) || strings.HasSuffix(name, target.TemporarySuffix) {
			return nil
		}
		generation, hasGeneration := parseNameElement(name, 1)
		volume, hasVolume := parseNameElement(name, 2)
		current := volumeDirectory{generation, uint32(volume)}
		switch {
		case !hasGeneration || !hasVolume:
			return nil
		case generation > l.manifest.Generation:
			return errListingStopped
		case nameCount >= maxNameCount && current != last:
			remainder = new(current)
			return errListingStopped
		}
		last, nameCount = current, nameCount+1
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.digests[current.volume] += hashObject(name, size)
		return nil
	})
	if errors.Is(err, errListingStopped) {
		return remainder, nil
	}
	return nil, err
}
