package stripeclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// MaxCallBlockCount bounds the blocks in one frame, and so its delay of the other calls on the connection.
	MaxCallBlockCount = 32
	// MaxReadaheadBlockCount covers a photo of 8 MiB.
	MaxReadaheadBlockCount = 520
	// passBlockCount bounds a device read of a verification or a rebuild. Those keep many disks busy at the same
	// instant, so an upload cannot avoid them by waiting for only two replicas (journal/stripe-serving.md).
	passBlockCount = 2 * MaxCallBlockCount
	// slowShardLifetime is how long a reader decodes a shard that has not answered in time.
	slowShardLifetime = 10 * time.Second
)

// Mode says who waits for a read.
type Mode uint8

const (
	// ForClient reads are not throttled, and are hedged.
	ForClient Mode = iota
	// ForRepair reads are charged to the repair rate of their disks.
	ForRepair
	// ForCopy reads supply a replica that keeps to its own repair rate. Its calls would time out in the queue of a shard's rate.
	ForCopy
	// ForVerification is ForRepair without the page cache.
	ForVerification
)

var errSlowShard = errors.New("the shard has not answered an earlier read in time")

// Shards implements stripe.Shards for one reader of a stripe.
type Shards struct {
	stripe *Stripe
	mode   Mode

	mutex sync.Mutex
	// readaheadBlockCount is the number of blocks that the reader expects to need, from the next one that it reads.
	readaheadBlockCount int64
	readsSlowShards     bool
	states              [codec.MaxShardCount]shardState
}

type shardState struct {
	// The server was asked to read ahead the blocks [readaheadStart, readaheadEnd).
	readaheadStart, readaheadEnd int64
	slowUntil                    time.Time
}

// NewShards returns the shards for a pass over the stripe.
func (s *Stripe) NewShards(mode Mode) *Shards { return &Shards{stripe: s, mode: mode} }

// ReadBlocks implements stripe.Shards.
func (s *Shards) ReadBlocks(ctx context.Context, id shard.ID, firstIndex int64, blocks []byte) error {
	placement, failure := s.stripe.placement.Load(), errNoMember
	if s.isSlow(placement, id.Index) {
		return errSlowShard
	}
	timeout := backgroundTimeout
	if s.mode == ForClient {
		timeout = foregroundTimeout
	}
	readaheadCount, startTime := s.planReadahead(id.Index, firstIndex, int64(len(blocks)/shard.BlockSize)), time.Now()
	for _, member := range listMembers(placement, id.Index) {
		request := &protocol.ReadShardRequest{
			Shard: newLocator(placement, member), FirstBlock: uint64(firstIndex), ReadaheadBlockCount: uint32(readaheadCount),
			IsBackground: s.mode == ForRepair || s.mode == ForVerification, IsFromDevice: s.mode == ForVerification,
		}
		if failure = readParts(ctx, s.stripe.client.peers.BulkClient(member.Address), request, blocks, timeout); failure == nil {
			return nil
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.states[id.Index] = (shardState{}); time.Since(startTime) >= hedgeDelay {
		s.states[id.Index].slowUntil = time.Now().Add(slowShardLifetime)
	}
	return failure
}

func readParts(ctx context.Context, client *rpc.Client, request *protocol.ReadShardRequest, blocks []byte, timeout time.Duration) error {
	recycler, firstIndex, blockCount := new(rpc.Recycler), request.FirstBlock, uint64(len(blocks)/shard.BlockSize)
	isPass := request.IsBackground && uint64(request.ReadaheadBlockCount) == blockCount
	for part := range slices.Chunk(blocks, MaxCallBlockCount*shard.BlockSize) {
		if err := ctx.Err(); err != nil {
			return err
		}
		request.BlockCount = uint32(len(part) / shard.BlockSize)
		if offset := request.FirstBlock - firstIndex; isPass && offset%passBlockCount == 0 {
			request.ReadaheadBlockCount = uint32(min(passBlockCount, blockCount-offset))
		}
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err := protocol.ReadShard.WithRecycler(recycler).Call(callCtx, client, request)
		cancel()
		if err != nil {
			return err
		}
		if len(*response) != len(part) {
			return fmt.Errorf("%s has returned %d bytes, not %d", client.Address(), len(*response), len(part))
		}
		copy(part, *response)
		recycler.Recycle()
		request.FirstBlock, request.ReadaheadBlockCount = request.FirstBlock+uint64(request.BlockCount), 0
	}
	return nil
}

// planReadahead returns ReadShardRequest.ReadaheadBlockCount for a read of blockCount blocks.
func (s *Shards) planReadahead(shardIndex int, firstIndex, blockCount int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.states[shardIndex]
	if s.mode != ForVerification && state.readaheadStart <= firstIndex && firstIndex+blockCount <= state.readaheadEnd {
		return 0
	}
	readaheadCount := min(max(s.readaheadBlockCount, blockCount), MaxReadaheadBlockCount)
	state.readaheadStart, state.readaheadEnd = firstIndex, firstIndex+readaheadCount
	if s.mode == ForClient && readaheadCount == blockCount && blockCount <= MaxCallBlockCount {
		return 0
	}
	return readaheadCount
}

// isSlow reports whether the shard is left out, because decoding it is probably faster.
func (s *Shards) isSlow(placement *protocol.Stripe, shardIndex int) bool {
	s.mutex.Lock()
	isSlow, readsSlowShards := time.Now().Before(s.states[shardIndex].slowUntil), s.readsSlowShards
	s.mutex.Unlock()
	if readsSlowShards || isSlow || s.mode != ForClient {
		return isSlow && !readsSlowShards
	}
	var clients []*rpc.Client
	for _, member := range listMembers(placement, shardIndex) {
		clients = append(clients, s.stripe.client.peers.Client(member.Address))
	}
	return len(clients) > 0 && !rpc.OrderByResponsiveness(clients)[0].IsResponsive()
}

// prepareFetch precedes a fetch of a reader that expects to need the next readaheadLength bytes of the image.
func (s *Shards) prepareFetch(readaheadLength int64, readsSlowShards bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readaheadBlockCount, s.readsSlowShards = 0, readsSlowShards
	if readaheadLength > 0 {
		s.readaheadBlockCount = readaheadLength/shard.PayloadSize + 2
	}
}
