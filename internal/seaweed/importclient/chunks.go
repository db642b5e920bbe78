package importclient

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const parallelRecordCount = 32

// MayHaveRemainingChunks reports whether an id is proven to be deleted through this cluster, and nothing proves that for its chunks.
// It is false while the key is live with another cookie, since the two ids may be copies of one file.
func (s *Session) MayHaveRemainingChunks(key uint64, cookie uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, _ := s.findLocked(key)
	state := s.tombstones.describe(entry).State
	if entry.Cookie != cookie || state == Removed {
		return state != Live && s.tombstones.recorded[recordedDelete{key, cookie}]
	}
	return state == Deleted && !s.tombstones.isDeleteUnproven(entry) && entry.ChunkList != 0 && !s.tombstones.hasTombstone(entry.ChunkList)
}

// DeleteChunks records the deletes of chunks, which belong to the deleted file with key and cookie, and then removes its chunk list from the entry.
// Unlike a tombstone, a record holds in every phase of a chunk's volume, and for a copy that is not published yet.
func (s *Session) DeleteChunks(ctx context.Context, key uint64, cookie uint32, chunks []fileid.Needle) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRecordCount)
	for _, chunk := range chunks {
		group.Go(func() error { return s.lease.cluster.recordDelete(ctx, chunk) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, found := s.findLocked(key); found && entry.Cookie == cookie {
		entry.ChunkList = 0
		s.putLocked(entry)
	}
	return nil
}

// recordDelete sets BypassesMap only for a volume that is switched, since that needs cluster version 4.
func (c *Cluster) recordDelete(ctx context.Context, needle fileid.Needle) error {
	send := func(bypassesMap bool) error {
		_, err := callMetadata(ctx, c, protocol.ChangeImport, &protocol.ChangeImportRequest{
			Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: needle.Volume, NeedleKey: needle.Key, Cookie: needle.Cookie, BypassesMap: bypassesMap,
		})
		return err
	}
	err := send(false)
	if rpc.CodeOf(err) == rpc.Conflict {
		err = send(true)
	}
	if err != nil {
		return fmt.Errorf("record the delete of %s: %w", needle, err)
	}
	return nil
}
