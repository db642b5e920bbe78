package shards

import (
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// seekCost is charged for each background read besides its bytes.
const seekCost = 8 << 10

// resolveDisk returns the disk and the id of a shard, which the disk may lack.
func (s *Service) resolveDisk(locator *protocol.ShardLocator) (*disk, shard.ID, error) {
	if len(locator.GetStripe()) != len(shard.StripeID{}) {
		return nil, shard.ID{}, fmt.Errorf("the stripe id %x does not have %d bytes", locator.GetStripe(), len(shard.StripeID{}))
	}
	id := shard.ID{Stripe: shard.StripeID(locator.Stripe), Index: int(locator.Index)}
	d := s.findDisk(locator.Disk)
	if d == nil || d.Err() != nil {
		return nil, id, fmt.Errorf("disk %016x is not in service at %s", locator.Disk, s.session.Address())
	}
	return d, id, nil
}

// leaseShard is resolveDisk for a shard that exists, and extends its lease.
func (s *Service) leaseShard(locator *protocol.ShardLocator) (*disk, shard.ID, error) {
	d, id, err := s.resolveDisk(locator)
	if err == nil && !d.extendLease(id) {
		err = fmt.Errorf("%s at %s has no shard %s", d.Directory(), s.session.Address(), id)
	}
	return d, id, err
}

func (s *Service) renewLease(_ context.Context, locator *protocol.ShardLocator) (*protocol.Empty, error) {
	_, _, err := s.leaseShard(locator)
	return new(protocol.Empty), redirect(err)
}

func (s *Service) handleReadShard(request *protocol.ReadShardRequest, responder rpc.Responder[rpc.Bytes]) {
	responder.Go(func() {
		if err := s.readShard(responder.Context(), request, func(blocks rpc.Bytes) { responder.Reply(&blocks, nil) }); err != nil {
			responder.Reply(nil, redirect(err))
		}
	})
}

// readShard calls reply, which must not retain the blocks, unless it fails.
func (s *Service) readShard(ctx context.Context, request *protocol.ReadShardRequest, reply func(rpc.Bytes)) error {
	d, id, err := s.leaseShard(request.Shard)
	if err != nil {
		return err
	}
	if request.BlockCount > stripeclient.MaxCallBlockCount || request.ReadaheadBlockCount > stripeclient.MaxReadaheadBlockCount || request.FirstBlock > maxBlockCount {
		return fmt.Errorf("a read of %d blocks at block %d, with a readahead of %d, exceeds the limits", request.BlockCount, request.FirstBlock, request.ReadaheadBlockCount)
	}
	firstIndex, readaheadCount := int64(request.FirstBlock), int64(request.ReadaheadBlockCount)
	if stored, _ := d.getShard(id); stored.origin != nil {
		if firstIndex+int64(request.BlockCount) > stored.origin.blockCount {
			return fmt.Errorf("%d blocks at block %d are outside the %d of shard %s", request.BlockCount, firstIndex, stored.origin.blockCount, id)
		}
		readaheadCount = min(readaheadCount, stored.origin.blockCount-firstIndex)
	}
	if request.IsBackground && readaheadCount > 0 {
		if err := d.repairRate(ctx, int(readaheadCount)*shard.BlockSize+seekCost); err != nil {
			return err
		}
	}
	length := int(request.BlockCount) * shard.BlockSize
	if request.IsBackground { // A refusal would fail a whole pass.
		err = s.buffers.WaitToReserve(ctx, length, bufferpool.ShareRequest)
	} else {
		err = s.buffers.Reserve(length, bufferpool.ShareRequest)
	}
	if err != nil {
		return err
	}
	defer s.buffers.Unreserve(length)
	d.Tasks().Begin()
	defer d.Tasks().End()
	if readaheadCount > 0 {
		if err := d.store.PrefetchBlocks(id, firstIndex, readaheadCount, request.IsFromDevice); err != nil {
			s.recordReadError(d, id, err)
			return err
		}
	}
	blocks := bufferpool.Get(length)
	defer blocks.Release()
	err = d.readBlocks(id, firstIndex, blocks.Bytes)
	if s.recordReadError(d, id, err); err != nil && !errors.Is(err, errCorruptBlock) { // The caller uses the other blocks.
		return err
	}
	s.metrics.readBytes.Add(float64(length))
	reply(blocks.Bytes)
	return nil
}

func (s *Service) statShard(_ context.Context, locator *protocol.ShardLocator) (*protocol.ShardStatus, error) {
	d, id, err := s.resolveDisk(locator)
	if err != nil {
		return nil, redirect(err)
	}
	// The answer may permit an erasure, so it does not rest on the last scrub alone: the file may have been removed or truncated since.
	if stored, _ := d.getShard(id); stored.isIntact(nil) {
		d.Tasks().Begin()
		defer d.Tasks().End()
		_, _, err = d.store.ReadDescriptor(id)
		s.recordReadError(d, id, err)
	}
	switch stored, _ := d.getShard(id); {
	case stored.isCorrupt:
		return &protocol.ShardStatus{IsCorrupt: true}, nil
	case err == nil && stored.isIntact(nil) && s.manager.IsDiskUsable(d.Disk):
		return &protocol.ShardStatus{DescriptorDigest: stored.origin.digest, ErasedBeforeUnixMilli: s.ledgers.GetErasureTime(d.Disk, id.String())}, nil
	}
	return nil, rpc.Errorf(rpc.Misdirected, "%s at %s has no shard %s in service", d.Directory(), s.session.Address(), id)
}

func (s *Service) readDescriptor(_ context.Context, locator *protocol.ShardLocator) (*rpc.Bytes, error) {
	d, id, err := s.leaseShard(locator)
	if err != nil {
		return nil, redirect(err)
	}
	d.Tasks().Begin()
	defer d.Tasks().End()
	encoded, _, err := d.store.ReadDescriptor(id)
	s.recordReadError(d, id, err)
	return (*rpc.Bytes)(&encoded), redirect(err)
}
