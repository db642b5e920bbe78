package indexclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func (x *testIndex) newDeletions(prefix string, count int) (operations []*schema.Operation) {
	for index := range count {
		deletion := &schema.DeleteObject{BucketId: x.bucketID, Name: fmt.Sprint(prefix, "/", index)}
		operations = append(operations, &schema.Operation{Kind: &schema.Operation_DeleteObject{DeleteObject: deletion}})
	}
	return operations
}

// probedOrigin has the limits of an S3 request.
type probedOrigin struct {
	probeDelay   time.Duration
	probeCount   int
	evidenceTime atomic.Pointer[time.Time]
}

func (*probedOrigin) GetAttempt() *schema.Attempt                  { return nil }
func (*probedOrigin) DescribeSignedRequest() *schema.SignedRequest { return nil }

func (o *probedOrigin) NeedsProbe() bool {
	return time.Since(*o.evidenceTime.Load()) > 500*time.Millisecond
}

func (o *probedOrigin) ProbeClient(context.Context) error {
	if o.probeCount++; o.probeCount > 9 {
		return errors.New("the request has used all of its probes")
	}
	time.Sleep(o.probeDelay)
	o.evidenceTime.Store(new(time.Now()))
	return nil
}

func TestLaterRequestsDoNotStarveAProbedOne(t *testing.T) {
	const seed = 1
	t.Log("seed", seed)
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		client, stop := x.startSecondClient(150 * time.Millisecond)
		defer stop()
		var callers sync.WaitGroup
		endTime := time.Now().Add(6 * time.Second)
		for caller := range uint64(24) { // The queue takes 1.8 s.
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, caller))
				for time.Now().Before(endTime) {
					origin := &probedOrigin{probeDelay: time.Duration(random.Int64N(int64(40 * time.Millisecond)))}
					origin.evidenceTime.Store(new(time.Now()))
					_, err := client.ApplyOperations(WithOrigin(x.newContext(10*time.Second), origin), x.newDeletions("key", 999)...)
					assert.NoError(t, err)
				}
			})
		}
		callers.Wait()
	})
}

// queueingIndex takes operationTime for each operation, in order, also after the call has timed out.
type queueingIndex struct {
	Transport
	mutex         sync.Mutex
	operationTime time.Duration
	idleTime      time.Time
}

func (x *queueingIndex) SubmitCommand(_ context.Context, command *schema.Command) (*schema.Result, error) {
	result := &schema.Result{LeaseId: 1, LeaseDurationMs: 60_000}
	for range command.GetBatch().GetOperations() {
		result.Operations = append(result.Operations, new(schema.OperationResult))
	}
	x.mutex.Lock()
	backlog := max(time.Until(x.idleTime), 0)
	isAccepted := backlog < timeouts.Request/2
	latency := backlog + time.Millisecond + time.Duration(len(result.Operations))*x.operationTime
	if isAccepted {
		x.idleTime = time.Now().Add(latency)
	}
	x.mutex.Unlock()
	if !isAccepted {
		return nil, errUnreachable
	}
	time.Sleep(min(latency, timeouts.Request))
	if latency > timeouts.Request {
		return nil, errUnreachable
	}
	return result, nil
}

func TestBatchesShrinkUntilTheIndexAppliesThemInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index := &queueingIndex{operationTime: 400 * time.Microsecond}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		client, operations := New(index), (&testIndex{bucketID: 1}).newDeletions("key", 4000)
		running.Go(func() { client.Run(ctx) })
		applyOperations := func() error {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			_, err := client.ApplyOperations(ctx, operations...)
			return err
		}
		_ = applyOperations() // Its full batches may time out.
		for range 5 {
			require.NoError(t, applyOperations())
		}

		time.Sleep(5 * time.Second)
		index.mutex.Lock()
		index.operationTime = 0
		index.mutex.Unlock()
		for range 10 { // At an eighth for each round trip, the growth from minRequestLimit takes up to 32,000 operations.
			require.NoError(t, applyOperations())
		}
		client.mutex.Lock()
		defer client.mutex.Unlock()
		require.Equal(t, maxRequestCount, client.requestLimit)
	})
}

func TestProbeObserverSeesTheDurationOfEachProbe(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		client, stop := x.startSecondClient(time.Millisecond)
		defer stop()
		origin := &probedOrigin{probeDelay: 2 * time.Second}
		origin.evidenceTime.Store(new(time.Now().Add(-time.Second)))
		var durations []time.Duration
		ctx := WithProbeObserver(WithOrigin(x.newContext(10*time.Second), origin), func() func() {
			startTime := time.Now()
			return func() { durations = append(durations, time.Since(startTime)) }
		})
		_, err := client.ApplyOperations(ctx, x.newDeletions("key", 2)...)
		assert.NoError(t, err)
		assert.Equal(t, []time.Duration{origin.probeDelay}, durations)
	})
}
