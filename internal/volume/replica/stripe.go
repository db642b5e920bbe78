package replica

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// An index replica has the files of its volume's stripe, and those of its store, which is normally empty. The stripe was verified
// before its activation, and the metadata has the digest of its descriptor, so its files need neither marks nor comparisons.
// Package copystate sees only the files of the store.

// stripeState is what a replica knows of the active stripe of its volume.
type stripeState struct {
	isIndex bool
	// loaded may be an earlier stripe of the volume, which has every live file of the active one.
	loaded atomic.Pointer[loadedStripe]
	loads  singleflight.Group
	// committed is that of the last load of an index replica. It is guarded by Replica.mutex.
	committed bitmap.Bitmap
	// garbage is the last result of measureStripe.
	garbage atomic.Pointer[stripeGarbage]
}

type loadedStripe struct {
	*stripeclient.Stripe
	// unwritten is the encoded descriptor, until the manifest file has it.
	unwritten []byte
}

// IsIndex reports whether the replica reads its files from a stripe.
func (r *Replica) IsIndex() bool { return r.stripe.isIndex }

func getManifestPath(d *Disk, id storage.ReplicaID) string {
	return filepath.Join(d.Directory(), id.String()+stripeclient.ManifestSuffix)
}

// RemoveManifest precedes the erasure of a retired store. Every shard has a copy of the manifest.
func (d *Disk) RemoveManifest(id storage.ReplicaID) error {
	if replicaset.IsInitial(id.Replica) {
		return nil
	}
	for _, path := range []string{getManifestPath(d, id) + vfs.TemporarySuffix, getManifestPath(d, id)} {
		if err := d.Guard().Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ReadManifest returns the descriptor in the manifest file of a store, or nil if it has none with the digest of placement.
func (d *Disk) ReadManifest(id storage.ReplicaID, placement *protocol.Stripe) *stripeclient.Descriptor {
	encoded, _ := d.Guard().ReadFile(getManifestPath(d, id)) // The digest covers an error.
	return stripeclient.DecodeManifestFile(encoded, placement)
}

// LoadStripe returns the active stripe of an index replica, from memory, its disk or any shard. It returns nil for a full replica.
func (r *Replica) LoadStripe(ctx context.Context) (*stripeclient.Stripe, error) {
	placement := r.Volume().Stripe
	if !r.stripe.isIndex || placement == nil {
		return nil, nil
	}
	if loaded := r.stripe.loaded.Load(); loaded != nil && loaded.ID == stripeclient.GetID(placement) {
		loaded.UpdateMembers(placement)
		return loaded.Stripe, nil
	}
	results := r.stripe.loads.DoChan("load", func() (any, error) {
		r.disk.Tasks().Begin()
		defer r.disk.Tasks().End()
		return nil, r.fetchStripe(r.manager.ctx)
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return nil, result.Err
		}
		return r.LoadStripe(ctx)
	case <-ctx.Done():
		return nil, rpc.Errorf(rpc.Unavailable, "the manifest of volume %d is not loaded yet", r.volumeID)
	}
}

// FindStripe returns the stripe from which an index replica reads key, or nil. A copy in the store
// takes precedence: it is that of a file which the stripe lacks, or which its shards could not supply.
func (r *Replica) FindStripe(ctx context.Context, key uint32) (*stripeclient.Stripe, error) {
	if !r.stripe.isIndex || r.HasStoredCopy(key) {
		return nil, nil
	}
	active, err := r.LoadStripe(ctx)
	if !active.HasKey(key) {
		return nil, err
	}
	return active, nil
}

// HasStoredCopy does no I/O if the store is empty.
func (r *Replica) HasStoredCopy(key uint32) bool {
	if r.store.GetStats().FileCount == 0 {
		return false
	}
	_, err := r.store.GetSize(key)
	return err == nil
}

func (r *Replica) fetchStripe(ctx context.Context) (err error) {
	placement, client, loaded := r.Volume().Stripe, r.manager.config.Stripes, new(loadedStripe)
	if placement == nil {
		return nil
	}
	descriptor := r.disk.ReadManifest(r.store.ID(), placement)
	if descriptor == nil {
		if loaded.unwritten, err = client.FetchDescriptor(ctx, placement, placement.DescriptorDigest); err != nil {
			return err
		}
		if descriptor, err = stripeclient.DecodeDescriptor(loaded.unwritten); err != nil {
			return err
		}
		r.SetRepairHint() // The comparison writes the file.
	}
	loaded.Stripe = client.NewStripe(descriptor, placement)
	r.stripe.loaded.Store(loaded)
	return nil
}

// updateStripe follows a change of the volume.
func (r *Replica) updateStripe() {
	loaded, placement := r.stripe.loaded.Load(), r.Volume().Stripe
	if loaded != nil && loaded.ID == stripeclient.GetID(placement) {
		loaded.UpdateMembers(placement)
	} else if r.stripe.isIndex {
		r.SetRepairHint() // The comparison loads the manifest.
	}
}

// SyncManifest returns the keys of the stripe of an index replica, once its disk has the manifest.
func (r *Replica) SyncManifest(ctx context.Context) (keys bitmap.Bitmap, err error) {
	active, err := r.LoadStripe(ctx)
	if active == nil {
		return nil, err
	}
	_, err, _ = r.stripe.loads.Do("write", func() (any, error) {
		loaded := r.stripe.loaded.Load()
		if loaded.unwritten == nil {
			return nil, nil
		}
		if r.isClosed.Load() {
			return nil, storage.ErrClosed
		}
		err := vfs.WriteFileAtomic(r.disk.Guard(), getManifestPath(r.disk, r.store.ID()), loaded.unwritten)
		if err == nil {
			r.stripe.loaded.CompareAndSwap(loaded, &loadedStripe{Stripe: loaded.Stripe})
		}
		return nil, err
	})
	return active.Manifest.Keys(), err
}

// splitHeldKeys returns the held bits that are about the store of the replica, and those that are about its stripe.
func (r *Replica) splitHeldKeys(held bitmap.Bitmap) (stored, encoded bitmap.Bitmap, err error) {
	if !r.stripe.isIndex {
		return held, nil, nil
	}
	if r.store.GetStats().FileCount > 0 {
		stored, _, err = r.store.ListKeys()
	}
	return held.Intersect(stored), held.Subtract(stored), err
}

// isEncodedLocked is isVerifiedLocked for a file of the stripe.
func (r *Replica) isEncodedLocked(key uint32, digest storage.Digest) bool {
	loaded := r.stripe.loaded.Load()
	if loaded == nil || !loaded.HasKey(key) || r.states.Phase() != copystate.Current || !r.stripe.committed.Contains(key) {
		return false
	}
	pinned := r.states.Pins()[key]
	return pinned == nil || pinned.Digest() == digest
}

// stripeGarbage describes the deleted files of a stripe.
type stripeGarbage struct {
	stripe         *loadedStripe
	tombstoneCount int
	byteCount      int64
	liveFileCount  int
}

// measureStripe returns the zero value for a full replica. It does no I/O.
func (r *Replica) measureStripe() stripeGarbage {
	loaded, garbage := r.stripe.loaded.Load(), r.stripe.garbage.Load()
	if loaded == nil {
		return stripeGarbage{}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	deleted := r.states.DeletedKeys()
	if count := deleted.Count(); garbage == nil || garbage.stripe != loaded || garbage.tombstoneCount != count {
		garbage = &stripeGarbage{
			stripe: loaded, tombstoneCount: count, byteCount: loaded.SumRecordLengths(deleted), liveFileCount: loaded.Manifest.Keys().Subtract(deleted).Count(),
		}
		r.stripe.garbage.Store(garbage)
	}
	return *garbage
}

// describeStripe completes status, whose FileCount is that of the store.
func (r *Replica) describeStripe(status *metaclient.ReplicaStatus, now time.Time) {
	if rate := r.status.reads.getReadsPerHour(now); r.Volume().State == protocol.VolumeState_VOLUME_STATE_SEALED && r.manager.config.Version.Get() >= version.Cluster4 {
		status.ReadsPerHour = rate
	}
	garbage := r.measureStripe()
	status.FileCount += uint32(garbage.liveFileCount)
	if garbage.stripe != nil && garbage.stripe.unwritten == nil {
		status.StripeNumber, status.StripeGarbageBytes = garbage.stripe.Volume.PendingStripe.Number, uint64(garbage.byteCount)
	}
}

// identifyEncodedCopy is copies.Identify for a file in the stripe of an open index replica, and returns nil for
// any other. With readsContent, it also reads the content under any scheme.
func (m *Manager) identifyEncodedCopy(ctx context.Context, store *storage.ReplicaStore, key uint32, readsContent bool) (copystate.ContentID, error) {
	r := m.Get(store.ID().Volume)
	if r == nil || r.store != store {
		return nil, nil
	}
	active, err := r.FindStripe(ctx, key)
	if active == nil {
		return nil, err
	}
	file, err := active.OpenFile(ctx, key, stripeclient.ForRepair, readsContent)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if !readsContent && !r.digestScheme.IsWeak() {
		return file.Info.Digest[:], nil
	}
	sum, err := file.ComputeSum(ctx)
	if r.digestScheme.IsWeak() {
		return slices.Concat(sum.Digest[:], sum.Keyed[:]), err
	}
	return sum.Digest[:], err
}
