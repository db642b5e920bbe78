package indexclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// slowTransport delays and counts the queries.
type slowTransport struct {
	Transport
	queryCount atomic.Int64
}

func (s *slowTransport) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	s.queryCount.Add(1)
	time.Sleep(time.Millisecond)
	return s.Transport.RunQuery(ctx, query)
}

func TestSharedLookupsHaveTheResultsOfSeparateQueries(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		for index := range 50 {
			_, err := x.client.ApplyOperation(x.newContext(time.Second), x.newPut(fmt.Sprint(index), x.claimFile()))
			require.NoError(t, err)
		}
		transport := &slowTransport{Transport: x}
		client, snapshot := New(transport), x.takeSnapshot()
		var readers sync.WaitGroup
		lookUp := func(credential *schema.Credential, bucketID uint64, name string) {
			readers.Go(func() {
				query := &schema.Query{Credential: credential, Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: bucketID, Name: name}}}
				expected, expectedErr := names.RunQuery(snapshot, query)
				actual, err := client.RunQuery(x.newContext(time.Second), query)
				assert.Equal(t, expectedErr != nil, err != nil, "%v: %v", query, err)
				assert.True(t, proto.Equal(expected, actual), "%v: %v, expected %v", query, actual, expected)
			})
		}
		lookUp(nil, x.bucketID, "")
		for index := range 100 {
			lookUp(nil, x.bucketID, fmt.Sprint(index))
			lookUp(nil, x.bucketID+1, fmt.Sprint(index))
			lookUp(&schema.Credential{}, x.bucketID, fmt.Sprint(index))
		}
		readers.Wait()
		require.Less(t, transport.queryCount.Load(), int64(100))
	})
}
