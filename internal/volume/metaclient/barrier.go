package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Barrier is one Sync call, shared by the reads that arrived before it started.
// Once it succeeds, every delete that was acknowledged before then is either
// applied to its replica or in pendingDeletes, and every replica that
// another process had taken over by then is closed.
//
// One barrier runs at a time, and a barrierPacer limits their rate, so the
// load on the metadata nodes does not follow the read rate.
type Barrier struct {
	done           chan struct{}
	pendingDeletes []uint64 // Sorted.
	err            error
	// doneOrSlow is closed after done, or after slowBarrierTime. Until then, the
	// reads share slowTimer: a timer and a select for each cost as much as its disk read.
	doneOrSlow chan struct{}
	slowTimer  *time.Timer
}

// slowBarrierTime bounds how late a read notices its deadline or cancellation.
const slowBarrierTime = 20 * time.Millisecond

// startBarrier returns a barrier whose call starts after now.
func (s *Session) startBarrier() (joined *Barrier) {
	s.barriers.Join(func(next *Barrier) {
		if joined = next; next.done == nil {
			next.done, next.doneOrSlow = make(chan struct{}), make(chan struct{})
			next.slowTimer = time.AfterFunc(slowBarrierTime, func() { close(next.doneOrSlow) })
		}
	})
	return joined
}

func (s *Session) runBarrier(b *Barrier) {
	var changes *protocol.SyncResponse
	startTime := time.Now()
	if changes, b.err = s.synchronize(); b.err == nil {
		b.pendingDeletes = changes.PendingDeletes
		s.isBarrierLate.Store(false)
		s.leaseStartTime.Store(&startTime)
	}
	close(b.done)
	if b.slowTimer.Stop() {
		close(b.doneOrSlow)
	}
	s.pacer.waitUntilNextBarrier(s.ctx)
}

func (s *Session) synchronize() (*protocol.SyncResponse, error) {
	ctx, cancel := context.WithTimeout(s.ctx, RequestTimeout)
	defer cancel()
	for {
		if err := s.checkRefusal(); err != nil {
			return nil, err
		}
		s.metrics.barriers.Inc()
		request := &protocol.SyncRequest{
			Server: s.ServerID(), Registration: s.registration.slot.Load(), ProcessId: s.processID, Cursor: s.feed.getCursor(),
			CollectionRevision: s.GetCollections().Revision(),
		}
		changes, err := s.metadata.sync.call(ctx, request)
		if rpc.CodeOf(err) == rpc.Conflict {
			s.requestRenewal(request.Registration)
			async.Sleep(ctx, retryDelay)
			continue
		}
		if err != nil {
			return nil, err
		}
		if isComplete, err := s.applyChanges(request.Cursor, changes); isComplete || err != nil {
			slices.Sort(changes.PendingDeletes)
			return changes, err
		}
		async.Sleep(ctx, time.Millisecond)
	}
}

// WaitForBarrier returns a barrier that started after the call, and has succeeded.
func (s *Session) WaitForBarrier(ctx context.Context, deadline time.Time) (*Barrier, error) {
	return s.waitUntilBarrierSucceeds(ctx, deadline, s.startBarrier())
}

// waitUntilBarrierSucceeds returns current, or a later barrier if that fails.
func (s *Session) waitUntilBarrierSucceeds(ctx context.Context, deadline time.Time, current *Barrier) (*Barrier, error) {
	for ; ; current = s.startBarrier() {
		if !current.wait(ctx, deadline) {
			return nil, errNoMajority
		}
		if current.err == nil {
			return current, nil
		}
		if !isRetryable(current.err) || time.Until(deadline) < minAttemptTime || s.ctx.Err() != nil || s.refusal.Load() != nil {
			return nil, current.err
		}
	}
}

// wait reports whether the barrier has ended before deadline and before ctx.
func (b *Barrier) wait(ctx context.Context, deadline time.Time) bool {
	defer stagetrace.StartSpan(ctx, stagetrace.Metadata).End()
	<-b.doneOrSlow
	select {
	case <-b.done:
		return true
	default:
	}
	select {
	case <-b.done:
		return true
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return false
}

// HasPendingDelete reports whether a delete of file may have been acknowledged, and is not applied yet.
func (b *Barrier) HasPendingDelete(file uint64) bool {
	_, found := slices.BinarySearch(b.pendingDeletes, file)
	return found
}
