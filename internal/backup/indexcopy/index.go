// Package indexcopy saves the name index in a backup, and loads it from one.
//
// A backup has the files of the index's own archive, so it is incremental. A hold keeps the index from deleting the
// files that this state names until the backup has copied them.
package indexcopy

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// Index is a connection to the name index of a running cluster.
type Index struct {
	*indexclient.Client
	cluster *client.Client
	stop    context.CancelFunc
	sender  sync.WaitGroup
}

// Connect returns nil if the cluster has no name index. The caller closes the result, which may be nil.
func Connect(ctx context.Context, cluster *client.Client) (*Index, error) {
	err := cluster.RetryCall(ctx, func() error {
		_, err := indexclient.ListAddresses(ctx, cluster.MetadataNodes())
		return err
	})
	if errors.Is(err, indexclient.ErrNoIndex) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("find the name index: %w", err)
	}
	index := &Index{Client: indexclient.Connect(cluster.MetadataNodes()), cluster: cluster}
	ctx, index.stop = context.WithCancel(context.WithoutCancel(ctx))
	index.sender.Go(func() { index.Run(ctx) })
	return index, nil
}

// Close ends the lease.
func (i *Index) Close() {
	if i != nil {
		i.stop()
		i.sender.Wait()
	}
}

// applyWithin fails unless the status of operation is OK or one of alternatives.
func (i *Index) applyWithin(ctx context.Context, timeout time.Duration, operation *schema.Operation, alternatives ...schema.Status) (*schema.OperationResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := i.ApplyOperation(ctx, operation)
	if err != nil {
		return nil, err
	}
	return result.OperationResult, checkStatus(result.Status, alternatives)
}

// apply is applyWithin with the timeout of all other calls.
func (i *Index) apply(ctx context.Context, operation *schema.Operation, alternatives ...schema.Status) (*schema.OperationResult, error) {
	return i.applyWithin(ctx, clusterclient.RetryTimeout, operation, alternatives...)
}

// query is apply for a query.
func (i *Index) query(ctx context.Context, query *schema.Query, alternatives ...schema.Status) (*schema.QueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterclient.RetryTimeout)
	defer cancel()
	result, err := i.RunQuery(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("query the name index: %w", err)
	}
	return result, checkStatus(result.Status, alternatives)
}

func checkStatus(status schema.Status, alternatives []schema.Status) error {
	for _, expected := range append(alternatives, schema.Status_OK) {
		if status == expected {
			return nil
		}
	}
	return fmt.Errorf("the name index returned the status %v", status)
}

// ReadState is linearizable.
func (i *Index) ReadState(ctx context.Context) (*schema.State, error) {
	result, err := i.query(ctx, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}})
	return result.GetState(), err
}
