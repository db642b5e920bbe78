package upload

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// readBackTimeout bounds the read of one segment from a peer, so that the other source is tried before the upload fails.
const readBackTimeout = replicaTimeout / 3

// readBack returns the content [start, end), which has left the window, from a replica that has written it.
// It asks first the one that is furthest ahead, which is the least likely to be stalled.
func (t *transfer) readBack(start, end int64) (*bufferpool.Content, error) {
	sources := slices.Clone(t.sinks)
	slices.SortFunc(sources, func(a, b *sink) int { return cmp.Compare(b.rankAsSource(), a.rankAsSource()) })
	err := fmt.Errorf("no replica has the content at offset %d", start)
	for _, source := range sources {
		if source.writtenSize.Load() < end {
			continue
		}
		content := t.replicator.buffers.NewContent(end - start)
		content.Preallocate()
		if err = content.Fill(&uploadReader{source: source, offset: start}, int(end-start)); err == nil {
			t.replicator.catchUpBytes.Add(float64(end - start))
			return content, nil
		}
		content.Release()
	}
	return nil, err
}

// rankAsSource prefers the local replica to a peer that is at most one extent ahead of it.
func (s *sink) rankAsSource() int64 {
	if s.peer == nil {
		return s.writtenSize.Load() + maxExtentSize
	}
	return s.writtenSize.Load()
}

// uploadReader reads what the replica of a sink has written.
type uploadReader struct {
	source   *sink
	offset   int64
	recycler rpc.Recycler
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	t, count := r.source.transfer, len(buffer)
	if r.source.peer == nil {
		if err := t.replicator.readUpload(t.id, buffer, r.offset); err != nil {
			return 0, err
		}
	} else {
		request := &protocol.ReadUploadRequest{UploadId: t.id, Offset: uint64(r.offset), Length: uint64(len(buffer))}
		client := t.replicator.clients.BulkClient(t.findPeer(r.source.member).client.Address())
		ctx, cancel := context.WithTimeout(t.ctx, readBackTimeout)
		defer cancel()
		content, err := protocol.ReadUpload.WithRecycler(&r.recycler).Call(ctx, client, request)
		if err != nil {
			return 0, err
		}
		count = copy(buffer, *content)
		r.recycler.Recycle()
	}
	r.offset += int64(count)
	return count, nil
}
