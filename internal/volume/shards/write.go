package shards

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

const (
	maxBlockCount = image.MaxLength / shard.PayloadSize
	// admissionTimeout is how long the first write of a shard waits for this server to learn of its stripe.
	admissionTimeout = 10 * time.Second
)

var errWriteEnded = errors.New("the write of the shard has ended")

// pendingWrite is a shard that an encoder or a rebuild is writing. Its space is reserved.
type pendingWrite struct {
	id     shard.ID
	volume uint32
	// writerID is WriteShardRequest.Writer, or 0 for a rebuild.
	writerID   uint64
	blockCount int64

	// mutex is held during the writes, and guards the remaining fields.
	mutex     sync.Mutex
	writer    *shardstore.Writer // nil once the write has ended.
	nextBlock int64
	lastUse   time.Time
}

// beginWrite fails while the shard has another write. Only a rebuild may replace a shard. The result is locked.
// The stripe has no file that was deleted before erasedBefore.
func (s *Service) beginWrite(ctx context.Context, d *disk, id shard.ID, origin shardstore.Origin, writerID uint64, blockCount, erasedBefore int64) (*pendingWrite, error) {
	w := &pendingWrite{id: id, volume: origin.Volume, writerID: writerID, blockCount: blockCount}
	w.mutex.Lock()
	d.mutex.Lock()
	stored, exists := d.shards[id]
	if d.writes[id] != nil || exists && (writerID != 0 || stored.isErasing) {
		d.mutex.Unlock()
		return nil, fmt.Errorf("%s already has shard %s, or another write of it", d.Directory(), id)
	}
	d.writes[id] = w
	d.mutex.Unlock()
	err := s.ledgers.AdmitItem(ctx, d.Disk, id.String(), erasedBefore)
	if err == nil {
		err = d.reserveShardSpace(origin, blockCount*shard.BlockSize)
	}
	if err == nil {
		if w.writer, err = d.store.CreateShard(id, origin, blockCount); err != nil {
			d.AdjustUsedSpace(-blockCount * shard.BlockSize)
		}
	}
	if err != nil {
		d.endWrite(w)
		w.mutex.Unlock()
		return nil, fmt.Errorf("create shard %s in %s: %w", id, d.Directory(), err)
	}
	return w, nil
}

// reserveShardSpace lets a shard use the headroom if the disk has one of an earlier stripe of its volume. Uploads
// can take all other space, and only a new stripe frees that of deleted files.
func (d *disk) reserveShardSpace(next shardstore.Origin, sizeBytes int64) error {
	err := d.ReserveSpace(sizeBytes)
	if errors.Is(err, storage.ErrNoSpace) && d.hasEarlierShard(next) {
		return d.ReserveReplacementSpace(sizeBytes)
	}
	return err
}

func (d *disk) hasEarlierShard(next shardstore.Origin) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stored := range d.shards {
		if stored.origin != nil && stored.origin.volume == next.Volume && stored.origin.stripeNumber < next.StripeNumber {
			return true
		}
	}
	return false
}

// endWrite requires the mutex of w. It removes the file unless that is committed.
func (d *disk) endWrite(w *pendingWrite) {
	if w.writer != nil {
		_ = w.writer.Close() // The next start removes a file that remains.
		w.writer = nil
		d.AdjustUsedSpace(-w.blockCount * shard.BlockSize)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writes[w.id] == w {
		delete(d.writes, w.id)
	}
}

func (d *disk) listWrites() []*pendingWrite {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.writes))
}

// closeWrites ends the writes of encoders that are between two requests, and for which isAbandoned holds.
func (d *disk) closeWrites(isAbandoned func(*pendingWrite) bool) {
	for _, w := range d.listWrites() {
		if w.mutex.TryLock() {
			if isAbandoned(w) {
				d.endWrite(w)
			}
			w.mutex.Unlock()
		}
	}
}

// commitWrite requires the mutex of w. The disk's history position precedes the shard, so metadata without its stripe is refused.
func (s *Service) commitWrite(d *disk, w *pendingWrite, encoded []byte) error {
	descriptor, err := stripeclient.DecodeDescriptor(encoded)
	if err != nil {
		return err
	}
	if descriptor.ID != w.id.Stripe || descriptor.BlockCount() != w.blockCount {
		return fmt.Errorf("the descriptor of stripe %s with %d blocks is not that of shard %s with %d", descriptor.ID, descriptor.BlockCount(), w.id, w.blockCount)
	}
	if err := s.manager.PersistPosition(d.Disk); err != nil {
		return err
	}
	commitErr := w.writer.Commit(encoded)
	if previous, _ := d.getShard(w.id); commitErr == nil && previous.isMarked {
		_ = d.store.RemoveMarker(w.id) // A marker that remains causes one more rebuild after a restart.
	}
	sizeBytes, err := d.store.GetSize(w.id)
	if err != nil {
		return errors.Join(commitErr, err)
	}
	// After a failed commit, the file may have its final name, and not be durable.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.shards[w.id]
	d.shards[w.id] = storedShard{sizeBytes: sizeBytes, origin: newOrigin(descriptor), isCorrupt: commitErr != nil, leaseEnd: previous.leaseEnd}
	d.AdjustUsedSpace(sizeBytes - previous.sizeBytes)
	return commitErr
}

func (s *Service) writeShard(ctx context.Context, request *protocol.WriteShardRequest) error {
	d, id, err := s.resolveDisk(request.Shard)
	if err != nil {
		return err
	}
	if err := d.repairRate(ctx, len(request.Blocks)); err != nil {
		return err
	}
	d.Tasks().Begin()
	defer d.Tasks().End()
	w, err := s.lockWrite(ctx, d, id, request)
	if err != nil {
		return err
	}
	defer w.mutex.Unlock()
	if w.writer == nil || uint64(w.nextBlock) != request.FirstBlock {
		return fmt.Errorf("%w, or block %d of shard %s is not the next one", errWriteEnded, request.FirstBlock, id)
	}
	if len(request.Descriptor_) > 0 {
		defer d.endWrite(w)
		return s.commitWrite(d, w, request.Descriptor_)
	}
	if _, err := w.writer.Write(request.Blocks); err != nil {
		d.endWrite(w)
		return err
	}
	w.nextBlock, w.lastUse = w.nextBlock+int64(len(request.Blocks)/shard.BlockSize), time.Now()
	s.metrics.writtenBytes.Add(float64(len(request.Blocks)))
	return nil
}

// lockWrite returns the write that request begins or continues.
func (s *Service) lockWrite(ctx context.Context, d *disk, id shard.ID, request *protocol.WriteShardRequest) (*pendingWrite, error) {
	if request.Writer == 0 || request.BlockCount > maxBlockCount {
		return nil, fmt.Errorf("the writer %d or the block count %d is invalid", request.Writer, request.BlockCount)
	}
	if request.FirstBlock == 0 {
		pending, err := s.admitWrite(ctx, d, id, request)
		if err != nil {
			return nil, err
		}
		return s.beginWrite(ctx, d, id, s.newFileOrigin(request.Volume, pending), request.Writer, int64(request.BlockCount), request.ErasedBeforeUnixMilli)
	}
	d.mutex.Lock()
	w := d.writes[id]
	d.mutex.Unlock()
	if w == nil || w.writerID != request.Writer {
		return nil, fmt.Errorf("%w: %s", errWriteEnded, id)
	}
	w.mutex.Lock()
	return w, nil
}

// newFileOrigin takes a stripe that the current log has.
func (s *Service) newFileOrigin(volume uint32, placement *protocol.Stripe) shardstore.Origin {
	return shardstore.Origin{Volume: volume, StripeNumber: placement.Number, RecoveryCount: s.config.Witness.GetRecoveryCount()}
}

// admitWrite returns the shard's stripe if the metadata has that as pending, with d as its member.
func (s *Service) admitWrite(ctx context.Context, d *disk, id shard.ID, request *protocol.WriteShardRequest) (*protocol.Stripe, error) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	for {
		volumes, err := s.session.FindVolumes(ctx, []uint32{request.Volume})
		if volume := volumes[request.Volume]; volume.GetEpoch() >= request.Epoch {
			if !isMember(volume.GetPendingStripe(), d, id) {
				return nil, fmt.Errorf("disk %016x is no member for shard %s of the pending stripe of volume %d", d.ID(), id, request.Volume)
			}
			return volume.PendingStripe, nil
		}
		if !async.Sleep(ctx, metaclient.HeartbeatInterval/10) {
			return nil, errors.Join(fmt.Errorf("%s has not learned of epoch %d of volume %d", s.session.Address(), request.Epoch, request.Volume), err)
		}
	}
}

// isMember reports whether placement, which may be nil, puts the shard on d.
func isMember(placement *protocol.Stripe, d *disk, id shard.ID) bool {
	return stripeclient.GetID(placement) == id.Stripe && slices.ContainsFunc(placement.GetMembers(), func(member *protocol.ShardMember) bool {
		return member.Disk == d.ID() && int(member.Index) == id.Index
	})
}
