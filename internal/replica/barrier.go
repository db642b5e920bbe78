package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// barrier is one Sync call, shared by the reads that arrived before it started.
// Once it succeeds, every delete that was acknowledged before then is either
// applied to its replica or in pendingDeletes.
type barrier struct {
	done           chan struct{}
	pendingDeletes []uint64 // Sorted.
	err            error
	// These serve a barrier that is a read lease.
	startTime  time.Time
	isRenewing atomic.Bool
}

// barrierQueue runs one barrier at a time, so the load on the metadata nodes
// depends on their latency and not on the read rate.
type barrierQueue struct {
	mutex     sync.Mutex
	next      *barrier // Not yet started.
	isRunning bool
}

// startBarrier returns a barrier whose call starts after now.
func (m *Manager) startBarrier() *barrier {
	queue := &m.barriers
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.next == nil {
		queue.next = &barrier{done: make(chan struct{})}
	}
	if !queue.isRunning {
		queue.isRunning = true
		go m.runBarriers()
	}
	return queue.next
}

func (m *Manager) runBarriers() {
	queue := &m.barriers
	for {
		queue.mutex.Lock()
		current := queue.next
		queue.next, queue.isRunning = nil, current != nil
		queue.mutex.Unlock()
		if current == nil {
			return
		}
		current.startTime = time.Now()
		current.pendingDeletes, current.err = m.synchronize()
		m.renewLease(current)
		close(current.done)
	}
}

func (m *Manager) synchronize() (pendingDeletes []uint64, err error) {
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
			return changes.PendingDeletes, err
		}
		async.Sleep(ctx, time.Millisecond)
	}
}

// waitForBarrier waits for current or, if that fails, for a later barrier. It returns the one that succeeded.
func (m *Manager) waitForBarrier(ctx context.Context, current *barrier, deadline time.Time) (*barrier, error) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for {
		select {
		case <-current.done:
		case <-timer.C:
			return nil, errNoMajority
		case <-ctx.Done():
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

func (b *barrier) hasPendingDelete(file uint64) bool {
	_, found := slices.BinarySearch(b.pendingDeletes, file)
	return found
}
