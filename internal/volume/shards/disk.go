package shards

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// disk is the shards of one generation of a disk.
type disk struct {
	*replica.Disk
	store                 *shardstore.Store
	repairRate, scrubRate storage.Throttle
	// isLoaded is set once every descriptor has been read.
	isLoaded                  atomic.Bool
	wakeRebuilds, wakeErasure async.Signal

	// mutex is never held during I/O.
	mutex  sync.Mutex
	shards map[shard.ID]storedShard
	writes map[shard.ID]*pendingWrite
}

// storedShard describes a committed file.
type storedShard struct {
	sizeBytes int64
	// origin is nil until the descriptor has been read.
	origin    *origin
	isCorrupt bool
	// isMarked is set once isCorrupt outlasts a restart.
	isMarked bool
	// isErasing is set while the proof for an erasure is collected. Of two disks that each
	// count on the shard of the other, at least one therefore finds that shard absent.
	isErasing bool
	// isUnknown is set if the metadata has neither had nor removed the stripe.
	isUnknown bool
	leaseEnd  time.Time
}

// origin is what a shard's descriptor says or, if that is corrupt, its name. The latter has no secret and no digest. It is immutable.
type origin struct {
	volume, stripeNumber uint32
	secret, digest       []byte
	blockCount           int64
	// recoveryCount is that of the last log that was seen to have the stripe.
	recoveryCount uint32
}

func newOrigin(descriptor *stripeclient.Descriptor) *origin {
	volume := descriptor.Volume
	return &origin{
		volume: volume.Id, stripeNumber: volume.PendingStripe.Number, secret: volume.Secret, digest: descriptor.Digest,
		blockCount: descriptor.BlockCount(), recoveryCount: descriptor.RecoveryCount,
	}
}

// isIntact takes an empty digest for any.
func (s storedShard) isIntact(digest []byte) bool {
	return s.origin != nil && !s.isCorrupt && !s.isErasing && (len(digest) == 0 || bytes.Equal(s.origin.digest, digest))
}

func newDisk(opened *replica.Disk) *disk {
	return &disk{
		Disk: opened, wakeRebuilds: async.NewSignal(), wakeErasure: async.NewSignal(),
		shards: map[shard.ID]storedShard{}, writes: map[shard.ID]*pendingWrite{},
	}
}

// open lists the shards. It precedes the publication of d.
func (d *disk) open() (err error) {
	if d.store, err = shardstore.Open(d.Guard(), d.Directory()); err != nil {
		return err
	}
	d.store.DisposeFile = d.DisposeFile
	ids, err := d.store.ListShards()
	if err != nil {
		return err
	}
	for _, id := range ids {
		d.shards[id] = storedShard{}
	}
	marked, err := d.store.LoadMarkers(ids)
	for _, id := range marked {
		d.shards[id] = storedShard{isCorrupt: true, isMarked: true}
	}
	return err
}

// listShards is sorted.
func (d *disk) listShards() []shard.ID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return sortIDs(slices.Collect(maps.Keys(d.shards)))
}

func sortIDs(ids []shard.ID) []shard.ID {
	slices.SortFunc(ids, func(a, b shard.ID) int { return strings.Compare(a.String(), b.String()) })
	return ids
}

func (d *disk) getShard(id shard.ID) (stored storedShard, isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stored, isFound = d.shards[id]
	return stored, isFound
}

// updateShard does nothing if the disk lacks the shard.
func (d *disk) updateShard(id shard.ID, change func(*storedShard)) (isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	stored, isFound := d.shards[id]
	if isFound {
		previousSize := stored.sizeBytes
		change(&stored)
		if d.shards[id] = stored; stored.sizeBytes != previousSize {
			d.AdjustUsedSpace(stored.sizeBytes - previousSize)
		}
	}
	return isFound
}

func (d *disk) extendLease(id shard.ID) (isFound bool) {
	return d.updateShard(id, func(stored *storedShard) { stored.leaseEnd = time.Now().Add(stripeclient.LeaseTime) })
}

var errCorruptBlock = errors.New("a block is unreadable or does not match its checksum")

// readBlocks fills blocks even if it fails with errCorruptBlock.
func (d *disk) readBlocks(id shard.ID, firstIndex int64, blocks []byte) error {
	if err := d.store.ReadBlocks(id, firstIndex, blocks); isBlockFault(err) {
		return d.readBlocksSeparately(id, firstIndex, blocks, err)
	} else if err != nil {
		return err
	}
	for index := range len(blocks) / shard.BlockSize {
		if blockIndex := firstIndex + int64(index); !id.IsBlockValid(blockIndex, shard.GetBlock(blocks, index)) {
			return fmt.Errorf("%w: block %d", errCorruptBlock, blockIndex)
		}
	}
	return nil
}

// isBlockFault reports whether a read has failed for some of its blocks, so that the others may be readable.
func isBlockFault(err error) bool {
	return errors.Is(err, diskguard.ErrBadSector) || errors.Is(err, io.EOF)
}

// readBlocksSeparately is readBlocks after fault. It zeroes the unreadable blocks, which the caller then decodes like corrupt ones.
func (d *disk) readBlocksSeparately(id shard.ID, firstIndex int64, blocks []byte, fault error) error {
	for index := range len(blocks) / shard.BlockSize {
		block := shard.GetBlock(blocks, index)
		if err := d.store.ReadUncachedBlock(id, firstIndex+int64(index), block); isBlockFault(err) {
			clear(block)
		} else if err != nil {
			return errors.Join(fault, err)
		}
	}
	return fmt.Errorf("%w: %w", errCorruptBlock, fault)
}

// inspectShard reads the size and the descriptor of a shard.
func (s *Service) inspectShard(d *disk, id shard.ID) {
	sizeBytes, err := d.store.GetSize(id)
	var found *origin
	if err == nil {
		found, err = d.readOrigin(id)
	}
	s.recordReadError(d, id, err)
	named, nameErr := d.store.FindOrigin(id)
	d.updateShard(id, func(stored *storedShard) {
		if found == nil && stored.isCorrupt && nameErr == nil {
			found = &origin{volume: named.Volume, stripeNumber: named.StripeNumber, recoveryCount: named.RecoveryCount, blockCount: maxBlockCount}
		}
		stored.sizeBytes, stored.origin = max(stored.sizeBytes, sizeBytes), cmp.Or(stored.origin, found)
	})
}

func (d *disk) readOrigin(id shard.ID) (*origin, error) {
	encoded, blockCount, err := d.store.ReadDescriptor(id)
	if err != nil {
		return nil, err
	}
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil || descriptor.ID != id.Stripe || descriptor.BlockCount() != blockCount {
		return nil, errors.Join(fmt.Errorf("%w: its descriptor is not that of its %d blocks", shardstore.ErrCorrupt, blockCount), err)
	}
	return newOrigin(descriptor), nil
}

// recordReadError has the shard rebuilt if err is about its bytes. It stays readable until then.
func (s *Service) recordReadError(d *disk, id shard.ID, err error) {
	isAboutBytes := slices.ContainsFunc([]error{errCorruptBlock, shardstore.ErrCorrupt, diskguard.ErrBadSector, io.EOF, fs.ErrNotExist}, func(target error) bool {
		return errors.Is(err, target)
	})
	if !isAboutBytes || d.Err() != nil {
		return
	}
	isNew, needsMarker := false, false
	d.updateShard(id, func(stored *storedShard) {
		isNew, needsMarker = !stored.isCorrupt, !stored.isMarked
		stored.isCorrupt, stored.isMarked = true, true
	})
	if needsMarker {
		if err := d.store.MarkCorrupt(id); err != nil { // The next read error tries again.
			d.updateShard(id, func(stored *storedShard) { stored.isMarked = false })
			s.config.Logger.Warn("record that a shard is corrupt", "disk", d.Directory(), "shard", id.String(), "error", err)
		}
	}
	if isNew {
		s.metrics.corruptShards.Inc()
		s.config.Logger.Error("found a corrupt shard", "disk", d.Directory(), "shard", id.String(), "error", err)
		d.wakeRebuilds.Notify()
	}
}
