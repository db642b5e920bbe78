package serve

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// parallelDeleteCount is how many chunks of a file are deleted at once.
const parallelDeleteCount = 64

// chunkList is the file that lists the chunks of a joined file.
type chunkList struct {
	volume *mappedVolume
	file   uint64
}

// deleteChunks deletes the chunks of a deleted file, as SeaweedFS does. The list goes last, so a repeated
// delete of the file continues after a failure.
func (s *Service) deleteChunks(ctx context.Context, list chunkList) error {
	encoded, err := list.volume.readFile(ctx, list.file)
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil // Another request has deleted them.
	} else if err != nil {
		return err
	}
	routes := router{s.lookUpAnyRoute, s.lookUpAnyRoute}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeleteCount)
	for _, chunk := range needlemap.DecodeChunkList(encoded) {
		group.Go(func() error {
			_, _, err := s.deleteNeedle(groupCtx, routes, chunk)
			// The key may have been deleted and used again.
			if code := rpc.CodeOf(err); err == nil || code == rpc.NotFound || code == rpc.InvalidArgument {
				return nil
			}
			return rpc.Errorf(rpc.Unavailable, "the file is deleted, but not its chunk %s: %v", chunk, err)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = list.volume.deleteFile(ctx, list.file)
	return err
}
