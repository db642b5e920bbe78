package replica

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// barrier is one Sync call, shared by the reads that arrived before it started.
// Once it succeeds, every delete that was acknowledged before then is either
// applied to its replica or in pendingDeletes.
//
// One barrier runs at a time, so the load on the metadata nodes depends on their
// latency and not on the read rate.
type barrier struct {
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
func (m *Manager) startBarrier() (joined *barrier) {
	m.barriers.Join(func(next *barrier) {
		if joined = next; next.done == nil {
			next.done, next.doneOrSlow = make(chan struct{}), make(chan struct{})
			next.slowTimer = time.AfterFunc(slowBarrierTime, func() { close(next.doneOrSlow) })
		}
	})
	return joined
}

func (m *Manager) runBarrier(b *barrier) {
	var changes *protocol.SyncResponse
	if changes, b.err = m.synchronize(); b.err == nil {
		b.pendingDeletes = changes.PendingDeletes
	}
	close(b.done)
	if b.slowTimer.Stop() {
		close(b.doneOrSlow)
	}
}

func (m *Manager) synchronize() (*protocol.SyncResponse, error) {
	ctx, cancel := context.WithTimeout(m.ctx, metadataTimeout)
	defer cancel()
	for {
		m.metrics.barriers.Inc()
		request := &protocol.SyncRequest{Server: m.feed.getServer(), Cursor: m.feed.getCursor()}
		changes, err := m.metadata.sync.call(ctx, request)
		if err != nil {
			return nil, err
		}
		if isComplete, err := m.applyChanges(request.Cursor, changes); isComplete || err != nil {
			slices.Sort(changes.PendingDeletes)
			return changes, err
		}
		async.Sleep(ctx, time.Millisecond)
	}
}

// waitForBarrier waits for current or, if that fails, for a later barrier. It returns the one that succeeded.
func (m *Manager) waitForBarrier(ctx context.Context, current *barrier, deadline time.Time) (*barrier, error) {
	for {
		if !current.wait(ctx, deadline) {
			return nil, errNoMajority
		}
		if current.err == nil {
			return current, nil
		}
		if !isRetryable(current.err) || time.Until(deadline) < minAttemptTime || m.ctx.Err() != nil {
			return nil, current.err
		}
		current = m.startBarrier()
	}
}

// wait reports whether the barrier has ended before deadline and before ctx.
func (b *barrier) wait(ctx context.Context, deadline time.Time) bool {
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

func (b *barrier) hasPendingDelete(file uint64) bool {
	_, found := slices.BinarySearch(b.pendingDeletes, file)
	return found
}
