package serve

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// parallelDeleteCount is how many files deleteNeedles deletes at once.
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
	if err := s.deleteNeedles(ctx, needlemap.DecodeChunkList(encoded)); err != nil {
		return fmt.Errorf("the file is deleted, but not all its chunks: %w", err)
	}
	_, err = list.volume.deleteFile(ctx, list.file)
	return err
}

// deleteNeedles deletes those of needles that exist, in any volumes.
func (s *Service) deleteNeedles(ctx context.Context, needles []fileid.Needle) error {
	routes := router{s.lookUpAnyRoute, s.lookUpAnyRoute}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDeleteCount)
	for _, needle := range needles {
		group.Go(func() error {
			_, _, err := s.deleteNeedle(ctx, routes, needle)
			// The key may have been deleted and used again.
			if code := rpc.CodeOf(err); err == nil || code == rpc.NotFound || code == rpc.InvalidArgument {
				return nil
			}
			return rpc.Errorf(rpc.Unavailable, "delete %s: %v", needle, err)
		})
	}
	return group.Wait()
}
