package indexnode

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// workload records concurrent operations on a few names. Each write also creates a name that is never changed.
type workload struct {
	t        *testing.T
	client   *client
	bucketID uint64
	workers  errgroup.Group
	// clock orders calls and returns, which may share a simulated time.
	clock     atomic.Int64
	isStopped atomic.Bool

	mutex        sync.Mutex
	histories    [groupCount][]porcupine.Operation
	uniqueValues map[string]uint64
	maxLatency   time.Duration
}

func startWorkload(t *testing.T, c *client, interval time.Duration) *workload {
	w := &workload{t: t, client: c, bucketID: c.createBucket(t), uniqueValues: map[string]uint64{}}
	for range 6 {
		s := c.openSession(t)
		w.workers.Go(func() error {
			var lastSeen [groupCount]groupState
			for !w.isStopped.Load() && async.Sleep(t.Context(), rand.N(2*interval)) {
				callTime, start, group, name := w.clock.Add(1), time.Now(), rand.IntN(groupCount), rand.IntN(groupSize)
				in := input{kind: rand.N(kindCount), name: name, value: uint64(callTime), expectedValue: lastSeen[group][name]}
				out, err := w.runOperation(s, group, in)
				if err != nil {
					return err
				}
				if in.kind == kindList {
					lastSeen[group] = out.values
				}
				w.mutex.Lock()
				w.histories[group] = append(w.histories[group], porcupine.Operation{Input: in, Output: out, Call: callTime, Return: w.clock.Add(1)})
				w.maxLatency = max(w.maxLatency, time.Since(start))
				w.mutex.Unlock()
			}
			return nil
		})
	}
	return w
}

func (w *workload) runOperation(s *session, group int, in input) (out output, err error) {
	prefix := fmt.Sprintf("group%d/", group)
	name := fmt.Sprint(prefix, in.name)
	operation := newPut(w.bucketID, name, in.value)
	switch in.kind {
	case kindGet:
		query := &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: w.bucketID, Name: name}}}
		result, err := callWithRetries(w.t.Context(), w.client, indexrpc.Query, query)
		out.values[in.name] = decodeValue(result.GetObject())
		return out, err
	case kindList:
		result, err := callWithRetries(w.t.Context(), w.client, indexrpc.Query, newListing(w.bucketID, prefix, nil))
		for _, entry := range result.GetObjects() {
			out.values[entry.Name[len(prefix)]-'0'] = decodeValue(entry.Object)
		}
		return out, err
	case kindDelete:
		operation.Kind = &schema.Operation_DeleteObject{DeleteObject: &schema.DeleteObject{BucketId: w.bucketID, Name: name}}
	case kindConditionalPut:
		operation.GetPutObject().Condition = &schema.Condition{IfNoneMatch: "*"}
		if in.expectedValue != 0 {
			operation.GetPutObject().Condition = &schema.Condition{IfMatch: hex.EncodeToString(encodeValue(in.expectedValue))}
		}
	}
	uniqueName := fmt.Sprint("unique/", in.value)
	results, err := s.submitBatch(w.t.Context(), operation, newPut(w.bucketID, uniqueName, in.value))
	if err != nil {
		return out, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uniqueValues[uniqueName] = in.value
	return output{isWritten: results[0].Status == schema.Status_OK}, nil
}

// takeMaxLatency returns the longest operation since the last call, with its retries.
func (w *workload) takeMaxLatency() (latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latency, w.maxLatency = w.maxLatency, 0
	return latency
}

// stopAndVerify requires a linearizable history, every acknowledged name, and equal names on all nodes.
func (w *workload) stopAndVerify() {
	w.isStopped.Store(true)
	require.NoError(w.t, w.workers.Wait())
	for group, history := range w.histories {
		require.NotEmpty(w.t, history)
		require.True(w.t, porcupine.CheckOperations(groupModel, history), "the history of group %d is not linearizable", group)
	}
	require.Equal(w.t, w.uniqueValues, w.client.listValues(w.t, w.bucketID, "unique/"))
	expected := w.client.listValues(w.t, w.bucketID, "")
	for index := range w.client.nodes {
		require.Equal(w.t, expected, w.client.selectNode(index).listValues(w.t, w.bucketID, ""), "node %d", index)
	}
	w.t.Logf("verified %d operations", w.clock.Load()/2)
}
