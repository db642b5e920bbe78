package clusterfiles

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Evidence is what the replicas say about a file that cannot be read.
type Evidence string

const (
	// Lost means that every replica which is not declared lost has said that it lacks the file.
	Lost Evidence = "lost"
	// Unproven means that all of them have answered, and that some have a copy which is not known to be the saved content.
	Unproven Evidence = "unproven"
	// Unavailable means that a disk which may have the file has not answered.
	Unavailable Evidence = "unavailable"
)

// UnreadableFile is a live file of which no replica has a proven copy, and whose read gets 503.
type UnreadableFile struct {
	Collection string
	ID         fileid.ID
	Evidence   Evidence
	// Cause explains Unavailable.
	Cause string
}

// ListUnreadableFiles examines the reserved collections, which "smalti ls --without-holder" omits. The result is in the order of the ids.
func ListUnreadableFiles(ctx context.Context, cluster *client.Client) ([]UnreadableFile, error) {
	return listUnreadableFiles(ctx, cluster, protocol.ObjectCollection, protocol.UploadCollection, protocol.IndexCollection)
}

// VisitUnreadableFiles calls visit with each live file of an object or a part that cannot be read. isFinal is false if one may return.
func (c Content) VisitUnreadableFiles(ctx context.Context, visit func(fileid.ID)) (isFinal bool, _ error) {
	files, err := listUnreadableFiles(ctx, c.Cluster, protocol.ObjectCollection, protocol.UploadCollection)
	for _, file := range files {
		visit(file.ID)
	}
	return !slices.ContainsFunc(files, func(file UnreadableFile) bool { return file.Evidence == Unavailable }), err
}

func listUnreadableFiles(ctx context.Context, cluster *client.Client, collections ...string) (files []UnreadableFile, err error) {
	var (
		mutex  sync.Mutex
		checks errgroup.Group
	)
	checks.SetLimit(maxConcurrentStats)
	for _, collection := range collections {
		request := &protocol.ListFilesRequest{Collection: &collection, OmitsHeldFiles: true, IncludesUndecodableFiles: true}
		err = errors.Join(err, visitPages(ctx, cluster, request, func(page *protocol.ListFilesResponse) bool {
			visitIDs(page, func(id fileid.ID) {
				checks.Go(func() error {
					if file := examineFile(ctx, cluster, collection, id); file != nil {
						mutex.Lock()
						defer mutex.Unlock()
						files = append(files, *file)
					}
					return ctx.Err()
				})
			})
			return true
		}))
	}
	if err = errors.Join(err, checks.Wait()); err != nil {
		return nil, err
	}
	slices.SortFunc(files, func(a, b UnreadableFile) int {
		return cmp.Or(cmp.Compare(a.ID.Volume, b.ID.Volume), cmp.Compare(a.ID.Key(), b.ID.Key()))
	})
	return files, nil
}

// examineFile returns nil for a file that is readable or deleted.
func examineFile(ctx context.Context, cluster *client.Client, collection string, id fileid.ID) *UnreadableFile {
	file := &UnreadableFile{Collection: collection, ID: id, Evidence: Unproven}
	copies, err := findCopies(ctx, cluster, id)
	switch {
	case rpc.CodeOf(err) == rpc.NotFound || copies.GetIsInShards():
		return nil
	case err == nil && !copies.HasCopy:
		file.Evidence = Lost
		return file
	case err != nil:
		file.Evidence, file.Cause = Unavailable, err.Error()
	}
	ctx, cancel := context.WithTimeout(ctx, statTimeout)
	defer cancel()
	if _, err := cluster.WithCollection(collection).Stat(ctx, id.String()); err == nil || errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return file
}

func findCopies(ctx context.Context, cluster *client.Client, id fileid.ID) (copies *protocol.FindCopiesResponse, _ error) {
	err := cluster.RetryCall(ctx, func() (err error) {
		copies, err = protocol.FindCopies.CallAny(ctx, cluster.MetadataNodes(), &protocol.FindCopiesRequest{Volume: id.Volume, Key: id.Key()})
		return err
	})
	return copies, err
}
