package stripeclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Writer writes one shard of a pending stripe to its member. It is for one goroutine.
type Writer struct {
	ctx     context.Context
	client  *rpc.Client
	request *protocol.WriteShardRequest
}

// NewWriters returns a writer for each shard of the pending stripe of volume, which has blockCount blocks in each,
// and no file that was deleted before listingTime.
func (c *Client) NewWriters(ctx context.Context, volume *protocol.Volume, blockCount int64, listingTime time.Time) ([]*Writer, error) {
	placement := volume.PendingStripe
	writers := make([]*Writer, GetShardCount(placement))
	for index := range writers {
		members := listMembers(placement, index)
		if len(members) != 1 {
			return nil, fmt.Errorf("shard %s.%d has %d members, not 1", GetID(placement), index, len(members))
		}
		writers[index] = &Writer{ctx: ctx, client: c.peers.BulkClient(members[0].Address), request: &protocol.WriteShardRequest{
			Shard: newLocator(placement, members[0]), Writer: rand.Uint64() | 1, Volume: volume.Id, Epoch: volume.Epoch, BlockCount: uint64(blockCount),
			ErasedBeforeUnixMilli: listingTime.UnixMilli(),
		}}
	}
	return writers, nil
}

// Write appends whole blocks.
func (w *Writer) Write(blocks []byte) (int, error) {
	for part := range slices.Chunk(blocks, MaxCallBlockCount*shard.BlockSize) {
		if err := w.send(part, nil); err != nil {
			return 0, err
		}
	}
	return len(blocks), nil
}

// Commit returns nil once the shard is durable.
func (w *Writer) Commit(descriptor []byte) error { return w.send(nil, descriptor) }

func (w *Writer) send(blocks, descriptor []byte) error {
	ctx, cancel := context.WithTimeout(w.ctx, backgroundTimeout)
	defer cancel()
	w.request.Blocks, w.request.Descriptor_ = blocks, descriptor
	_, err := protocol.WriteShard.Call(ctx, w.client, w.request)
	w.request.FirstBlock += uint64(len(blocks) / shard.BlockSize)
	return err
}
