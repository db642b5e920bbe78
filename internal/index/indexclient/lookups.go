package indexclient

import (
	"context"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// lookup is one attempt of a GetObject. It shares a query with the concurrent lookups of its lookupScope.
// That query is sent after all of them began, so each is linearizable.
type lookup struct {
	ctx   context.Context
	query *schema.Query
	// done is closed after result or err is set.
	done   chan struct{}
	result *schema.QueryResult
	err    error
}

// lookupScope is what the names of one GetObjects have in common.
type lookupScope struct {
	isAnonymous                bool
	accessKeyID                string
	accessKeyVersion, bucketID uint64
}

func (c *Client) lookUpObject(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	queued := &lookup{ctx: ctx, query: query, done: make(chan struct{})}
	c.lookups.Join(func(lookups *[]*lookup) { *lookups = append(*lookups, queued) })
	select {
	case <-queued.done:
		return queued.result, queued.err
	case <-ctx.Done():
		return nil, rpc.Errorf(rpc.Unavailable, "the name index has not answered: %w", ctx.Err())
	}
}

func (c *Client) sendLookups(lookups *[]*lookup) {
	groups := map[lookupScope][]*lookup{}
	for _, queued := range *lookups {
		if credential := queued.query.Credential; queued.ctx.Err() == nil {
			scope := lookupScope{credential == nil, credential.GetAccessKeyId(), credential.GetVersion(), queued.query.GetGetObject().BucketId}
			groups[scope] = append(groups[scope], queued)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.Request)
	defer cancel()
	var chunks [][]*lookup
	for _, group := range groups {
		chunks = slices.AppendSeq(chunks, slices.Chunk(group, schema.MaxLookupCount))
	}
	var calls sync.WaitGroup
	for index, chunk := range chunks {
		if index < len(chunks)-1 {
			calls.Go(func() { c.sendLookupChunk(ctx, chunk) })
		} else {
			c.sendLookupChunk(ctx, chunk)
		}
	}
	calls.Wait()
}

// sendLookupChunk gives each lookup the result that its own query would have had.
func (c *Client) sendLookupChunk(ctx context.Context, chunk []*lookup) {
	request := &schema.GetObjects{BucketId: chunk[0].query.GetGetObject().BucketId, Names: make([]string, len(chunk))}
	for index, queued := range chunk {
		request.Names[index] = queued.query.GetGetObject().Name
	}
	shared, err := c.transport.RunQuery(ctx, &schema.Query{Credential: chunk[0].query.Credential, Kind: &schema.Query_GetObjects{GetObjects: request}})
	if err == nil && shared.Status == schema.Status_OK && len(shared.Objects) != len(chunk) {
		err = rpc.Errorf(rpc.Internal, "the name index returned %d objects for %d names", len(shared.Objects), len(chunk))
	}
	for index, queued := range chunk {
		if queued.err = err; err == nil {
			result := &schema.QueryResult{Status: shared.Status, Sequence: shared.Sequence, TimeMs: shared.TimeMs, Bucket: shared.Bucket}
			if queued.result = result; result.Status == schema.Status_OK {
				if result.Object = shared.Objects[index].Object; result.Object == nil {
					result.Status = schema.Status_NO_SUCH_OBJECT
				}
			}
		}
		close(queued.done)
	}
}
