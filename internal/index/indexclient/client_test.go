package indexclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errUnreachable = rpc.Errorf(rpc.Unavailable, "connection refused")

// fault is what the network does to one command.
type fault struct {
	delay, duplicateDelay      time.Duration
	isRequestLost, isReplyLost bool
}

// testIndex is the state machine behind a faulty network, with one running client.
type testIndex struct {
	t          *testing.T
	client     *Client
	stopClient func()
	bucketID   uint64
	fileCount  atomic.Uint32
	deliveries sync.WaitGroup

	mutex       sync.Mutex
	store       *memstore.Store
	sequence    uint64
	batchCount  int
	chooseFault func(*schema.Command) fault
}

func runWithIndex(t *testing.T, test func(*testing.T, *testIndex)) {
	synctest.Test(t, func(t *testing.T) {
		x := &testIndex{t: t, store: memstore.New()}
		x.setFault(fault{})
		x.runMaintenance()
		x.client = New(x)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { x.client.Run(ctx) })
		x.stopClient = func() { cancel(); running.Wait() }
		defer x.deliveries.Wait()
		defer x.stopClient()
		result, err := x.client.ApplyOperation(x.newContext(time.Second),
			&schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: "photos"}}})
		require.NoError(t, err)
		x.bucketID = result.Id
		test(t, x)
	})
}

func (x *testIndex) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(x.t.Context(), timeout)
	x.t.Cleanup(cancel)
	return ctx
}

func (x *testIndex) setFaultFunc(chooseFault func(*schema.Command) fault) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.chooseFault = chooseFault
}

func (x *testIndex) setFault(f fault) { x.setFaultFunc(func(*schema.Command) fault { return f }) }

func (x *testIndex) applyCommand(command *schema.Command) (*schema.Result, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	data, err := command.MarshalVT()
	assert.NoError(x.t, err)
	if command, err = names.DecodeCommand(data); !assert.NoError(x.t, err) {
		return nil, err
	}
	if x.sequence++; command.GetBatch() != nil {
		x.batchCount++
	}
	return names.Apply(x.store, x.sequence, command)
}

func (x *testIndex) takeSnapshot() *memstore.Store {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.store.Clone()
}

func (x *testIndex) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	x.mutex.Lock()
	f := x.chooseFault(command)
	x.mutex.Unlock()
	if f.isRequestLost {
		return nil, errUnreachable
	}
	return async.Await(ctx, func(done func(*schema.Result, error)) {
		x.deliveries.Go(func() {
			time.Sleep(f.delay)
			if result, err := x.applyCommand(command); f.isReplyLost {
				done(nil, errUnreachable)
			} else {
				done(result, err)
			}
			if f.duplicateDelay > 0 {
				time.Sleep(f.duplicateDelay)
				_, err := x.applyCommand(command)
				assert.NoError(x.t, err)
			}
		})
	})
}

func (x *testIndex) RunQuery(_ context.Context, query *schema.Query) (*schema.QueryResult, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.chooseFault(nil).isRequestLost {
		return nil, errUnreachable
	}
	return names.RunQuery(x.store, query)
}

func (x *testIndex) runMaintenance() {
	_, err := x.applyCommand(names.NewNodeReport(0, 1, time.Now()))
	require.NoError(x.t, err)
	commands, err := names.PlanCollection(x.takeSnapshot())
	require.NoError(x.t, err)
	for _, command := range commands {
		_, err = x.applyCommand(command)
		require.NoError(x.t, err)
	}
}

// countOwners waits until all garbage is due, and returns the number of files that each kind of row owns.
func (x *testIndex) countOwners() (counts ownerCounts) {
	for range 72 {
		time.Sleep(10 * time.Second)
		x.runMaintenance()
	}
	snapshot := x.takeSnapshot()
	report, err := names.Audit(snapshot)
	require.NoError(x.t, err)
	garbage, err := names.ListDueGarbage(snapshot, nil, 1<<20)
	require.NoError(x.t, err)
	counts = ownerCounts{objectCount: report.RequiredFiles[1].Count(), garbageCount: len(garbage)}
	counts.claimCount = report.OwnedFiles[1].Count() - counts.objectCount - counts.garbageCount
	return counts
}

type ownerCounts struct{ objectCount, garbageCount, claimCount int }

func (x *testIndex) assignFile() fileid.ID {
	return fileid.ID{Volume: 1, BaseKey: x.fileCount.Add(1), BatchCount: 1}
}

func (x *testIndex) claimFile() fileid.ID {
	id := x.assignFile()
	require.NoError(x.t, x.client.ClaimFiles(x.newContext(time.Second), id))
	return id
}

// newPut returns an operation that fails if it is applied twice.
func (x *testIndex) newPut(name string, id fileid.ID) *schema.Operation {
	return &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: &schema.PutObject{
		BucketId: x.bucketID, Name: name, Condition: &schema.Condition{IfNoneMatch: "*"},
		Content: &schema.Content{FileId: schema.EncodeFileID(id), Size: 1, Md5: make([]byte, 16)},
	}}}
}

func (x *testIndex) getObject(name string) *schema.Object {
	query := &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: x.bucketID, Name: name}}}
	result, err := x.client.RunQuery(x.newContext(time.Minute), query)
	assert.NoError(x.t, err)
	return result.GetObject()
}

func TestFaultyNetworkNeitherRepeatsAnOperationNorLeaksAClaim(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		seed := rand.Uint64()
		t.Log("seed", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(13))) }
		x.setFaultFunc(func(*schema.Command) fault {
			return fault{delay: drawDelay(), duplicateDelay: drawDelay(), isRequestLost: random.IntN(5) == 0, isReplyLost: random.IntN(5) == 0}
		})
		var writers sync.WaitGroup
		var savedCount, failedCount atomic.Int64
		for range 20 {
			writers.Go(func() {
				for range 100 {
					id, ctx := x.assignFile(), x.newContext(500*time.Millisecond)
					if x.client.ClaimFiles(ctx, id) != nil {
						continue
					}
					result, err := x.client.ApplyOperation(ctx, x.newPut(id.String(), id))
					if err != nil {
						x.client.ReleaseFiles(id)
						failedCount.Add(1)
					} else if assert.Equal(t, schema.Status_OK, result.Status) {
						assert.Equal(t, result.Version, x.getObject(id.String()).GetVersion())
						savedCount.Add(1)
					}
				}
			})
		}
		writers.Wait()
		counts := x.countOwners()
		require.Zero(t, counts.claimCount)
		require.Positive(t, counts.garbageCount)
		require.Positive(t, savedCount.Load())
		require.Greater(t, counts.objectCount, int(savedCount.Load()), "no unanswered operation took effect")
		require.LessOrEqual(t, counts.objectCount, int(savedCount.Load()+failedCount.Load()))
	})
}

func TestReleaseDoesNotOvertakeAClaimThatTimedOut(t *testing.T) {
	for delay, expected := range map[time.Duration]ownerCounts{500 * time.Millisecond: {garbageCount: 1}, 5 * time.Second: {}} {
		runWithIndex(t, func(t *testing.T, x *testIndex) {
			x.setFault(fault{delay: delay})
			time.AfterFunc(time.Millisecond, func() { x.setFault(fault{}) })
			require.Error(t, x.client.ClaimFiles(x.newContext(100*time.Millisecond), x.assignFile()))
			require.Equal(t, expected, x.countOwners())
		})
	}
}

func TestIdleClientKeepsItsClaimsUntilItStops(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.claimFile()
		require.Equal(t, ownerCounts{claimCount: 1}, x.countOwners())
		x.stopClient()
		commands, err := names.PlanCollection(x.takeSnapshot())
		require.NoError(t, err)
		require.Len(t, commands, 1)
		require.ErrorIs(t, x.client.ClaimFiles(t.Context(), x.assignFile()), errStopped)
	})
}

func TestBatchIsNotSentUnderASecondLease(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		named, unnamed := x.claimFile(), x.claimFile()
		_, err := x.client.ApplyOperation(t.Context(), x.newPut("a", named))
		require.NoError(t, err)
		x.setFault(fault{isRequestLost: true})
		time.AfterFunc(2*time.Minute, func() {
			x.runMaintenance()
			x.setFault(fault{})
		})
		deletion := &schema.Operation_DeleteObject{DeleteObject: &schema.DeleteObject{BucketId: x.bucketID, Name: "a"}}
		_, err = x.client.ApplyOperation(x.newContext(time.Hour), &schema.Operation{Kind: deletion})
		require.ErrorIs(t, err, ErrLeaseExpired)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))

		synctest.Wait()
		result, err := x.client.ApplyOperation(x.newContext(time.Second), x.newPut("b", unnamed))
		require.NoError(t, err)
		require.Equal(t, schema.Status_NOT_CLAIMED, result.Status)
		require.Equal(t, ownerCounts{objectCount: 1, garbageCount: 1}, x.countOwners())
	})
}

func TestOperationsShareBatchesWithinTheLimits(t *testing.T) {
	for _, nameSize := range []int{4, schema.MaxNameSize} {
		runWithIndex(t, func(t *testing.T, x *testIndex) {
			x.setFault(fault{delay: time.Millisecond})
			var writers sync.WaitGroup
			for index := range 3000 {
				writers.Go(func() {
					id := x.assignFile()
					assert.NoError(t, x.client.ClaimFiles(x.newContext(time.Second), id))
					x.client.ReleaseFiles(x.assignFile())
					result, err := x.client.ApplyOperation(x.newContext(time.Second), x.newPut(fmt.Sprintf("%0*d", nameSize, index), id))
					assert.NoError(t, err)
					assert.NotZero(t, result.GetVersion())
				})
			}
			writers.Wait()
			x.stopClient()
			x.deliveries.Wait()
			require.Less(t, x.batchCount, 60)
		})
	}
}

func TestSlowBatchKeepsTheOthersWithinTheWindow(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.setFault(fault{delay: 900 * time.Millisecond})
		go x.claimFile()
		synctest.Wait()
		x.setFault(fault{})
		for range 2 * schema.BatchWindow {
			x.claimFile()
		}
		require.Equal(t, ownerCounts{claimCount: 2*schema.BatchWindow + 1}, x.countOwners())
	})
}

func TestInvalidInputFailsOnlyItsCaller(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		_, err := x.client.ApplyOperation(t.Context(), x.newPut("", x.assignFile()))
		require.ErrorContains(t, err, "name has 0 bytes")
		require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(x.client.ClaimFiles(t.Context(), fileid.ID{})))
		x.claimFile()
	})
}

func TestOutageBoundsTheQueuesAndNamesItsCause(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		claimed := x.claimFile()
		x.setFault(fault{isRequestLost: true})
		require.ErrorContains(t, x.client.ClaimFiles(x.newContext(time.Second), x.assignFile()), "connection refused")
		operations := slices.Repeat([]*schema.Operation{x.newPut("a", claimed)}, maxQueueSize/requestOverhead)
		_, err := x.client.ApplyOperations(x.newContext(time.Second), operations...)
		require.Equal(t, rpc.Overloaded, rpc.CodeOf(err))
		for range 3 { // Requests that timed out do not count.
			_, err = x.client.ApplyOperations(x.newContext(time.Millisecond), operations[:len(operations)/2]...)
			require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
		}

		x.client.ReleaseFiles(slices.Repeat([]fileid.ID{claimed}, maxReleaseCount+1)...)
		time.Sleep(time.Second)
		x.setFault(fault{})
		require.Equal(t, ownerCounts{garbageCount: 1}, x.countOwners())
		x.claimFile()
	})
}
