package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const indexTimeout = 10 * time.Second

func (s *session) newMetadataGroup() *rpc.Group {
	return rpc.NewGroup(s.pool, slices.Compact(slices.Sorted(slices.Values(s.addresses))))
}

func (s *session) connectToIndex() *indexclient.Client {
	return indexclient.Connect(s.newMetadataGroup())
}

// applyIndexOperation applies one operation under a lease of its own.
func (s *session) applyIndexOperation(ctx context.Context, operation *schema.Operation) (indexclient.Result, error) {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	index := s.connectToIndex()
	sender.Go(func() { index.Run(ctx) })
	return index.ApplyOperation(ctx, operation)
}

// archiveTimeout is several intervals of the index's archiver.
const archiveTimeout = 30 * time.Second

// readArchivedState returns a state of the index that is at least as new as the call, and that its archive will reach.
func (s *session) readArchivedState(ctx context.Context) (*schema.QueryResult, error) {
	result, err := s.connectToIndex().RunQuery(ctx, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}})
	if err == nil {
		// The archive omits the reports of clocks after the last operation.
		_, err = s.applyIndexOperation(ctx, &schema.Operation{Kind: &schema.Operation_DeleteAccessKey{DeleteAccessKey: &schema.DeleteAccessKey{Id: schema.AbsentAccessKeyID}}})
	}
	return result, err
}

// waitUntilIndexArchived returns once the newest restore point has every operation that was acknowledged before the call.
func (s *session) waitUntilIndexArchived(ctx context.Context, admin *AdminCommand) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	result, err := s.readArchivedState(ctx)
	if err != nil || result.State.HistoryId == 0 && result.State.ParentHistoryId == 0 { // The archive starts with the first bucket or upload.
		return err
	}
	cluster, err := openClient(&admin.Connection)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for storage := clusterfiles.NewArchiveStorage(cluster); ; {
		catalog, err := archive.LoadCatalog(ctx, storage)
		if catalog.GetHistory(result.State.HistoryId).Summarize().Sequence >= result.Sequence {
			return nil
		}
		if !async.Sleep(ctx, pollInterval) {
			return errors.Join(fmt.Errorf(`the archive lacks command %d after %v; see "smalti status"`, result.Sequence, archiveTimeout), err)
		}
	}
}
