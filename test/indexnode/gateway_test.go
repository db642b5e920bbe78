package indexnode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func startGatewayClient(t *testing.T, addresses []string) *indexclient.Client {
	pool := rpc.NewPool(rpc.Dialer{})
	t.Cleanup(pool.Close)
	gateway := indexclient.New(indexclient.GroupTransport{Group: rpc.NewGroup(pool, addresses)})
	var running sync.WaitGroup
	running.Go(func() { gateway.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return gateway
}

// incrementCounter replaces an object with one whose value is higher by 1, unless another writer is first.
func incrementCounter(ctx context.Context, gateway *indexclient.Client, bucketID uint64, name string, id fileid.ID) (isApplied bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	if err := gateway.ClaimFiles(ctx, id); err != nil {
		return false, err
	}
	current, err := gateway.RunQuery(ctx, &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: bucketID, Name: name}}})
	if err != nil {
		return false, err
	}
	operation := newPut(bucketID, name, decodeValue(current.Object)+1)
	put := operation.GetPutObject()
	put.Content.FileId, put.Content.Size, put.Condition = schema.EncodeFileID(id), 1, &schema.Condition{IfNoneMatch: "*"}
	if current.Object != nil {
		put.Condition = &schema.Condition{IfMatch: current.Object.FormatETag()}
	}
	switch result, err := gateway.ApplyOperation(ctx, operation); {
	case err != nil:
		return false, err
	case result.Status == schema.Status_OK:
		return true, nil
	case result.Status == schema.Status_PRECONDITION_FAILED:
		gateway.ReleaseFiles(id)
		return false, nil
	default:
		return false, fmt.Errorf("the put of %q has the status %v", name, result.Status)
	}
}

// TestGatewayClientsApplyEachPutOnce fails if a hedged or repeated put is applied but reported as a conflict.
func TestGatewayClientsApplyEachPutOnce(t *testing.T) {
	limits := smallLimits
	limits.JournalBytes = 128 << 10
	processes, c := startProcesses(t, limits)
	bucketID := c.createBucket(t)
	var (
		writers         errgroup.Group
		isStopped       atomic.Bool
		fileCount       atomic.Uint32
		incrementCounts [4]atomic.Uint64
	)
	for range 3 {
		gateway := startGatewayClient(t, processes[0].config.Addresses)
		for range 4 {
			writers.Go(func() error {
				for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
					index, id := rand.IntN(len(incrementCounts)), fileid.ID{Volume: 1, BaseKey: fileCount.Add(1), BatchCount: 1}
					isApplied, err := incrementCounter(t.Context(), gateway, bucketID, fmt.Sprint(index), id)
					if err != nil {
						return err
					}
					if isApplied {
						incrementCounts[index].Add(1)
					}
				}
				return nil
			})
		}
	}
	for _, fault := range append(minorityFaults, processFault{"restart of all", restartAll}) {
		fault.inject(t, processes)
		for _, p := range processes {
			p.waitUntilServing()
		}
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	expected := map[string]uint64{}
	for index := range incrementCounts {
		expected[fmt.Sprint(index)] = incrementCounts[index].Load()
	}
	require.Equal(t, expected, c.listValues(t, bucketID, ""))
	t.Logf("%d puts, with these successes by name: %v", fileCount.Load(), expected)
}
