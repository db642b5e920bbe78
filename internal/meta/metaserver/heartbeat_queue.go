package metaserver

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxHeartbeatWait is how long a heartbeat may be queued for the sake of its statuses. After
// 120 ms its server would hedge it to another node, and later look unreachable.
const maxHeartbeatWait = 70 * time.Millisecond

// heartbeatQueue holds at most one heartbeat for each server.
type heartbeatQueue struct {
	mutex  sync.Mutex
	calls  map[uint32]heartbeatCall
	filled async.Signal
}

type heartbeatCall struct {
	request     *protocol.HeartbeatRequest
	responder   rpc.Responder[protocol.HeartbeatResponse]
	arrivalTime time.Time
	// deferredCount is the number of statuses that were removed from request.
	deferredCount int
}

func newHeartbeatQueue() *heartbeatQueue {
	return &heartbeatQueue{calls: make(map[uint32]heartbeatCall), filled: async.NewSignal()}
}

// add keeps the newer of two heartbeats of a server, and returns the other. The
// newer one repeats every status that was not acknowledged.
func (q *heartbeatQueue) add(call heartbeatCall) (superseded heartbeatCall, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	superseded, found = q.calls[call.request.Server]
	if found && metadata.GetVersion(superseded.request).IsAfter(metadata.GetVersion(call.request)) {
		return call, true
	}
	q.calls[call.request.Server] = call
	q.filled.Notify()
	return superseded, found
}

// takeBatch removes the oldest heartbeat, and then the smallest ones up to statusLimit statuses in
// all. The others stay queued until maxHeartbeatWait, and are then taken without their statuses.
// Those beyond maxReportSize bytes stay queued in any case.
func (q *heartbeatQueue) takeBatch(now time.Time, statusLimit int) (batch []heartbeatCall, hasBacklog bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.calls) == 0 {
		return nil, false
	}
	calls := slices.SortedFunc(maps.Values(q.calls), func(a, b heartbeatCall) int { return a.arrivalTime.Compare(b.arrivalTime) })
	slices.SortStableFunc(calls[1:], func(a, b heartbeatCall) int { return len(a.request.Replicas) - len(b.request.Replicas) })
	totalCount, totalBytes := 0, 0
	for index, call := range calls {
		statusCount := len(call.request.Replicas)
		totalCount += statusCount
		if totalCount > statusLimit && index > 0 && statusCount > 0 {
			if now.Sub(call.arrivalTime) < maxHeartbeatWait {
				continue
			}
			call.request.Replicas, call.deferredCount = nil, statusCount
		}
		if totalBytes += call.request.SizeVT(); totalBytes > maxReportSize && index > 0 {
			q.calls[call.request.Server] = call // Keeps its deferredCount.
			break
		}
		batch = append(batch, call)
		delete(q.calls, call.request.Server)
	}
	return batch, len(q.calls) > 0
}
