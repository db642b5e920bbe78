package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

const (
	// The syncs for deletes pause for syncPauseFactor times their duration, which leaves the disk to the uploads.
	syncPauseFactor = 3
	maxSyncPause    = 100 * time.Millisecond
)

// syncQueue lets the deletes of a disk share the syncs of its catalog.
type syncQueue struct {
	wake  async.Signal
	mutex sync.Mutex
	next  *syncRound // nil if nobody waits.
}

type syncRound struct {
	done chan struct{}
	err  error
}

// WaitForCatalogSync returns the result of a sync that starts after the call.
func (d *Disk) WaitForCatalogSync(ctx context.Context) error {
	q := &d.tombstoneSyncs
	q.mutex.Lock()
	if q.next == nil {
		q.next = &syncRound{done: make(chan struct{})}
		q.wake.Notify()
	}
	round := q.next
	q.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return errors.New("the disk has not synced its catalog")
	}
}

func (m *Manager) runTombstoneSyncs(ctx context.Context, d *Disk) {
	for queue := &d.tombstoneSyncs; ; {
		select {
		case <-queue.wake:
		case <-ctx.Done():
			return
		}
		queue.mutex.Lock()
		round := queue.next
		queue.next = nil
		queue.mutex.Unlock()
		startTime := time.Now()
		round.err = d.catalog.SyncNow(d.getPosition)
		close(round.done)
		async.Sleep(ctx, min(syncPauseFactor*time.Since(startTime), maxSyncPause))
	}
}

// SyncTombstones makes the tombstones and drops durable that the catalog of d has in memory.
func (m *Manager) SyncTombstones(d *Disk) error {
	ctx, cancel := context.WithTimeout(m.ctx, metaclient.RequestTimeout)
	defer cancel()
	return d.WaitForCatalogSync(ctx)
}
