package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const indexOperationsPerSecond = 400

// slowIndex is an indexclient.Transport that applies indexOperationsPerSecond, and its files. It is safe for concurrent use.
type slowIndex struct {
	*backend
	mutex     sync.Mutex
	busyUntil time.Time
	// batches is keyed by batch number, so that a repetition costs nothing.
	batches map[uint64]appliedBatch
}

type appliedBatch struct {
	result  *schema.Result
	endTime time.Time
}

func (x *slowIndex) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	if command.GetBatch() == nil {
		return &schema.Result{LeaseId: 1, LeaseDurationMs: time.Minute.Milliseconds()}, nil
	}
	applied := x.applyOnce(command.GetBatch())
	select {
	case <-time.After(time.Until(applied.endTime)):
		return applied.result, nil
	case <-ctx.Done():
		return nil, rpc.Errorf(rpc.Unavailable, "%w", ctx.Err())
	}
}

func (x *slowIndex) applyOnce(batch *schema.Batch) appliedBatch {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.batches[batch.Number].result == nil {
		x.busyUntil = time.Now().Add(max(time.Until(x.busyUntil), 0) + time.Duration(len(batch.Operations))*time.Second/indexOperationsPerSecond)
		x.batches[batch.Number] = appliedBatch{x.applyBatch(batch.Operations...), x.busyUntil}
	}
	return x.batches[batch.Number]
}

func (x *slowIndex) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.backend.RunQuery(ctx, query)
}

func (x *slowIndex) SaveFile(ctx context.Context, body io.Reader) (content.File, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.backend.SaveFile(ctx, body)
}

func (x *slowIndex) ReleaseFile(content.File) {}

// loadOutcome describes the requests that were sent in one period.
type loadOutcome struct {
	savedCount, failedCount int
	maxLatency              time.Duration
}

// startLoad sends PUTs in an open loop. The outcome is complete once requests have ended.
func (g *testGateway) startLoad(requests *sync.WaitGroup, putsPerSecond, secondCount int) *loadOutcome {
	var mutex sync.Mutex
	outcome := new(loadOutcome)
	for index := range putsPerSecond * secondCount {
		time.Sleep(time.Second / time.Duration(putsPerSecond))
		requests.Go(func() {
			startTime := time.Now()
			response, err := g.SendRequest(g.t.Context(), http.MethodPut, fmt.Sprint("/photos/", index), []byte("cat"))
			mutex.Lock()
			defer mutex.Unlock()
			if outcome.maxLatency = max(outcome.maxLatency, time.Since(startTime)); assert.NoError(g.t, err) && response.Status == http.StatusOK {
				outcome.savedCount++
			} else {
				outcome.failedCount++
			}
		})
	}
	return outcome
}

func TestOverloadedIndexRefusesOnlyTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := &slowIndex{backend: newBackend(t), batches: map[uint64]appliedBatch{}}
		indexClient := indexclient.New(index)
		go indexClient.Run(t.Context())
		g := index.newGatewayWith(objects.Config{Index: indexClient, Files: index, IndexTimeout: client.DefaultRetryTimeout})
		const lowRate, highRate, overloadSeconds = indexOperationsPerSecond * 7 / 10, 2 * indexOperationsPerSecond, 10
		var requests sync.WaitGroup
		before := g.startLoad(&requests, lowRate, 5)
		g.startLoad(&requests, highRate, overloadSeconds)
		during := g.startLoad(&requests, highRate, overloadSeconds)
		g.startLoad(&requests, lowRate, 3)
		after := g.startLoad(&requests, lowRate, 2)
		requests.Wait()
		t.Logf("before: %+v, during: %+v, after: %+v", *before, *during, *after)
		require.Zero(t, before.failedCount+after.failedCount)
		require.Greater(t, during.savedCount, indexOperationsPerSecond*overloadSeconds*9/10)
		require.Less(t, during.maxLatency, 2*time.Second)
	})
}

// unavailableFiles saves no file until its outage ends.
type unavailableFiles struct {
	*slowIndex
	outageEnd chan struct{}
}

func (f unavailableFiles) SaveFile(context.Context, io.Reader) (content.File, error) {
	<-f.outageEnd
	return content.File{}, client.ErrUnavailable
}

func TestPutsThatWaitForVolumeServersFailNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := &slowIndex{backend: newBackend(t), batches: map[uint64]appliedBatch{}}
		indexClient, files := indexclient.New(index), unavailableFiles{index, make(chan struct{})}
		go indexClient.Run(t.Context())
		g := index.newGatewayWith(objects.Config{Index: indexClient, Files: files, IndexTimeout: client.DefaultRetryTimeout})
		for range 30 { // The limit adapts to the low rate.
			g.expectSuccess("PUT", "/photos/empty", "")
			time.Sleep(time.Second)
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		defer close(files.outageEnd)
		g.startLoad(&requests, 300, 2)
		g.expectSuccess("DELETE", "/photos/empty", "")
	})
}
