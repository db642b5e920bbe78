package indexnode

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// client calls the index's procedures, hedged, from a random node on.
type client struct {
	nodes  []*rpc.Client
	hedger rpc.Hedger
}

func newClient(t *testing.T, dialer rpc.Dialer, addresses []string) *client {
	pool, c := rpc.NewPool(dialer), &client{}
	t.Cleanup(pool.Close)
	for _, address := range addresses {
		c.nodes = append(c.nodes, pool.Client(address))
	}
	return c
}

func callWithRetries[Request, Response any](ctx context.Context, c *client, procedure rpc.Procedure[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		first := rand.IntN(len(c.nodes))
		response, err := procedure.CallHedged(ctx, &c.hedger, slices.Concat(c.nodes[first:], c.nodes[:first]), request)
		if err == nil || !rpc.CodeOf(err).IsNodeSpecific() || !async.Sleep(ctx, 20*time.Millisecond) {
			return response, err
		}
	}
}

// session sends one batch at a time under its own lease.
type session struct {
	*client
	leaseID, batchNumber uint64
}

func (c *client) openSession(t *testing.T) *session {
	s := &session{client: c}
	waitUntil(t, "a lease is open", func() bool {
		result, err := callWithRetries(t.Context(), c, indexrpc.Submit, schema.NewCommand(&schema.Command_OpenLease{OpenLease: &schema.OpenLease{}}))
		require.NoError(t, err)
		s.leaseID = result.LeaseId
		return result.Status == schema.Status_OK
	})
	return s
}

func (s *session) newBatch(operations ...*schema.Operation) *schema.Command {
	s.batchNumber++
	return schema.NewCommand(&schema.Command_Batch{Batch: &schema.Batch{LeaseId: s.leaseID, Number: s.batchNumber, LowWaterMark: s.batchNumber, Operations: operations}})
}

func (s *session) submitBatch(ctx context.Context, operations ...*schema.Operation) ([]*schema.OperationResult, error) {
	result, err := callWithRetries(ctx, s.client, indexrpc.Submit, s.newBatch(operations...))
	if err == nil && result.Status != schema.Status_OK {
		err = fmt.Errorf("batch %d has status %v", s.batchNumber, result.Status)
	}
	return result.GetOperations(), err
}

// createBucket also makes leases outlast every outage, so that each write gets a definite result.
func (c *client) createBucket(t *testing.T) (bucketID uint64) {
	results, err := c.openSession(t).submitBatch(t.Context(),
		&schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: "photos"}}},
		&schema.Operation{Kind: &schema.Operation_ChangeSettings{ChangeSettings: &schema.Settings{LeaseDurationMs: time.Hour.Milliseconds()}}})
	require.NoError(t, err)
	return results[0].Id
}

// encodeValue returns the MD5 field that stands for value.
func encodeValue(value uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 8), value) }

func decodeValue(object *schema.Object) uint64 {
	if object == nil {
		return 0
	}
	return binary.BigEndian.Uint64(object.Md5[8:])
}

func newPut(bucketID uint64, name string, value uint64) *schema.Operation {
	return &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: &schema.PutObject{BucketId: bucketID, Name: name, Content: &schema.Content{Md5: encodeValue(value)}}}}
}

func newListing(bucketID uint64, prefix string, marker []byte) *schema.Query {
	return &schema.Query{Kind: &schema.Query_ListObjects{ListObjects: &schema.ListObjects{
		Range: &schema.NameRange{BucketId: bucketID, Prefix: []byte(prefix), Marker: marker, Limit: schema.MaxItemCount},
	}}}
}

// listValues returns the value of each name with prefix.
func (c *client) listValues(t *testing.T, bucketID uint64, prefix string) map[string]uint64 {
	values := map[string]uint64{}
	for page := (&schema.QueryResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = callWithRetries(t.Context(), c, indexrpc.Query, newListing(bucketID, prefix, page.NextMarker))
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, page.Status)
		for _, entry := range page.Objects {
			values[entry.Name] = decodeValue(entry.Object)
		}
	}
	return values
}

func (c *client) selectNode(index int) *client { return &client{nodes: c.nodes[index : index+1]} }
