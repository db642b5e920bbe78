package clusterfiles

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// UnreadableFile is a live file of which no replica has a proven copy, and whose read gets 503.
type UnreadableFile struct {
	Collection string
	ID         fileid.ID
}

// ListUnreadableFiles examines the reserved collections, which "smalti ls --without-holder" omits.
func ListUnreadableFiles(ctx context.Context, cluster *client.Client) (files []UnreadableFile, err error) {
	var (
		mutex sync.Mutex
		reads errgroup.Group
	)
	reads.SetLimit(maxConcurrentStats)
	for _, collection := range []string{protocol.ObjectCollection, protocol.UploadCollection, protocol.IndexCollection} {
		_, listErr := visitListing(ctx, cluster, &protocol.ListFilesRequest{Collection: &collection, OmitsHeldFiles: true}, func(id fileid.ID) {
			reads.Go(func() error {
				_, err := cluster.WithCollection(collection).Stat(ctx, id.String())
				if err == nil || errors.Is(err, client.ErrNotFound) {
					return nil
				} else if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				files = append(files, UnreadableFile{collection, id})
				return nil
			})
		})
		err = errors.Join(err, listErr)
	}
	err = errors.Join(err, reads.Wait(), ctx.Err())
	return files, err
}
