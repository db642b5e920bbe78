package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// stallCheckInterval is both the period and the timeout of the pings that detect a stalled coordinator.
	stallCheckInterval = 30 * time.Millisecond
	// retransmissionDelay is just above the least retransmission timeout of Linux.
	retransmissionDelay = 250 * time.Millisecond

	// An upload is late after lateFactor times the mean latency for its size, and at least minLateDelay.
	lateFactor   = 5
	minLateDelay = 200 * time.Millisecond
	// fixedCostBytes is the content that takes as long to save as the round trips and syncs of any upload.
	fixedCostBytes = 2 << 20
	// maxLateHedges bounds the second attempts in progress for uploads that are only late.
	maxLateHedges = 2
)

// photoHedger hedges uploads of up to maxHedgedSize bytes over HTTP.
//
// A second attempt costs megabytes, and cannot help with a slow disk: every coordinator waits for
// the same two fastest. So it is for a coordinator that has stalled, and only a few are for one that is late.
// The zero value is ready to use.
type photoHedger struct {
	// meanCost is the moving average of the latency in picoseconds for each byte, or 0 before the first upload.
	meanCost       atomic.Int64
	lateHedgeCount atomic.Int32
}

// send returns the first outcome that is not transient, or the last one. No attempt outlives it.
func (h *photoHedger) send(ctx context.Context, replicas []*rpc.Client, request *putRequest) (FileInfo, error) {
	type outcome struct {
		info FileInfo
		err  error
	}
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	untried, runningCount := request.pool.orderReplicas(replicas), 0
	outcomes, last := make(chan outcome, len(replicas)), outcome{err: errNoReplica}
	for len(untried) > 0 || runningCount > 0 {
		hedge := async.NewSignal()
		if len(untried) > 0 {
			current, others := untried[0], untried[1:]
			untried, runningCount = others, runningCount+1
			observer := new(sendObserver)
			goroutines.Go(func() {
				startTime := time.Now()
				info, err := request.sendTo(context.WithValue(ctx, sendObserverKey{}, observer), current)
				if err == nil {
					h.recordLatency(request.body.size, time.Since(startTime))
				}
				outcomes <- outcome{info, err}
			})
			if len(others) > 0 {
				goroutines.Go(func() { h.watchAttempt(ctx, current, others[0], request.body.size, observer, hedge) })
			}
		}
		select {
		case <-hedge:
		case next := <-outcomes:
			runningCount--
			if last = (outcome{next.info, selectFailure(last.err, next.err)}); !isReplicaSpecific(last.err) {
				return last.info, last.err
			}
		}
	}
	return FileInfo{}, last.err
}

// watchAttempt notifies hedge if the upload should also go to next. It returns at the latest when ctx ends.
func (h *photoHedger) watchAttempt(ctx context.Context, current, next *rpc.Client, size int64, observer *sendObserver, hedge async.Signal) {
	for startTime := time.Now(); async.Sleep(ctx, stallCheckInterval); {
		linkDelay := current.GetLink().GetSharedDelay()
		if linkDelay > 0 && observer.isIdleFor(stallCheckInterval) && current.IsSilentOnWorkingLink(getReplicas(ctx)...) {
			linkDelay = 0
		}
		// An attempt whose bytes are acknowledged has not stalled, whatever happens to the pings.
		if observer.isIdleFor(linkDelay) && isStalled(ctx, current, next) && observer.isIdleFor(stallCheckInterval+linkDelay) {
			hedge.Notify()
			return
		}
		if h.isLate(size, time.Since(startTime)) && current.GetLink().GetSharedDelay() == 0 && h.lateHedgeCount.Load() < maxLateHedges {
			h.lateHedgeCount.Add(1)
			hedge.Notify()
			<-ctx.Done()
			h.lateHedgeCount.Add(-1)
		}
	}
}

// sendObserver follows the connection of the attempt whose context has it under sendObserverKey.
type sendObserver struct {
	socket atomic.Pointer[watchedSocket]

	deliveredCount uint32
	advancedAt     time.Time
}

type sendObserverKey struct{}

// isIdleFor reports whether the calls of the last duration have seen no segment delivered.
// Behind a backlog it also allows for one retransmission.
func (o *sendObserver) isIdleFor(duration time.Duration) bool {
	var state dial.SendState
	if socket := o.socket.Load(); socket != nil {
		state = dial.GetConnState(socket.Conn)
	}
	if state.DeliveredCount != o.deliveredCount || o.advancedAt.IsZero() {
		o.deliveredCount, o.advancedAt = state.DeliveredCount, time.Now()
	}
	if state.HasBacklog {
		duration += retransmissionDelay
	}
	return time.Since(o.advancedAt) >= duration
}

// isStalled reports whether current misses a ping before and after next answers
// one. A busy client or network makes both miss theirs.
func isStalled(ctx context.Context, current, next *rpc.Client) bool {
	answersPing := func(replica *rpc.Client) bool {
		ctx, cancel := context.WithTimeout(ctx, stallCheckInterval)
		defer cancel()
		_, err := rpc.Ping.Call(ctx, replica, new(rpc.Bytes))
		return err == nil
	}
	return !answersPing(current) && answersPing(next) && current.Probe(ctx, stallCheckInterval) != nil
}

func (h *photoHedger) isLate(size int64, elapsed time.Duration) bool {
	meanLatency := time.Duration(h.meanCost.Load() * (size + fixedCostBytes) / 1000)
	return meanLatency > 0 && elapsed > max(lateFactor*meanLatency, minLateDelay)
}

// recordLatency may lose a sample to a racing call, which is harmless.
func (h *photoHedger) recordLatency(size int64, latency time.Duration) {
	cost := int64(latency) * 1000 / (size + fixedCostBytes)
	if !h.meanCost.CompareAndSwap(0, cost) {
		h.meanCost.Add((cost - h.meanCost.Load()) / 16)
	}
}
