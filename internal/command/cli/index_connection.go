package cli

import (
	"context"
	"slices"
	"sync"
	"time"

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
