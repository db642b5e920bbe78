package upload

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// peerQuotaFactor is the quota of a peer in units of that of one disk, so that a hung disk leaves room for the others.
	peerQuotaFactor = 2
	// peerQuotaTimeout is the wait for the quota of a peer, after which content uses the reserve of its disk.
	peerQuotaTimeout = 500 * time.Millisecond
	// quotaIdleTimeout is how long a receiver keeps its part of the disk's quota while no byte arrives.
	quotaIdleTimeout = maxForwardingLag
	// contentIdleTimeout is how long it then keeps the incomplete photo or extent.
	contentIdleTimeout = 10 * time.Second
)

// quota bounds the large content that waits for one destination, in case that hangs.
//
// Quotas are taken in one order: that of a peer's disk, that of the peer, and at the peer that of its
// local disk. Each is taken once for a whole photo or extent, so no holder waits for an earlier one.
type quota []*semaphore.Weighted

func (q quota) acquire(ctx context.Context, size int64) error {
	for index, level := range q {
		if err := level.Acquire(ctx, size); err != nil {
			q[:index].release(size)
			return err
		}
	}
	return nil
}

func (q quota) tryAcquire(size int64) bool {
	for index, level := range q {
		if !level.TryAcquire(size) {
			q[:index].release(size)
			return false
		}
	}
	return true
}

func (q quota) release(size int64) {
	for _, level := range q {
		level.Release(size)
	}
}

// getDiskSemaphore returns the entry of disk in semaphores, which it creates if necessary.
func (r *Replicator) getDiskSemaphore(semaphores *sync.Map, disk uint64) *semaphore.Weighted {
	found, isKnown := semaphores.Load(disk)
	if !isKnown {
		found, _ = semaphores.LoadOrStore(disk, semaphore.NewWeighted(r.quotaBytes))
	}
	return found.(*semaphore.Weighted)
}

func (r *Replicator) getDiskQuota(disk uint64) quota {
	return quota{r.getDiskSemaphore(&r.diskQuotas, disk)}
}

func (p *peer) getDiskQuota(disk uint64) quota {
	return quota{p.replicator.getDiskSemaphore(&p.diskQuotas, disk), p.quota}
}

// acquireQuota returns the quota that it has acquired. Two hung disks can hold all of their peer's, so each disk
// has a reserve of one extent in its place.
func (s *sink) acquireQuota(size int64) (quota, error) {
	ctx := s.transfer.ctx
	if s.peer == nil {
		return s.quota, s.quota.acquire(ctx, size)
	}
	diskQuota := s.quota[0]
	if err := diskQuota.Acquire(ctx, size); err != nil || s.peer.quota.TryAcquire(size) {
		return s.quota, err
	}
	peerCtx, cancel := context.WithTimeout(ctx, peerQuotaTimeout)
	defer cancel()
	if s.peer.quota.Acquire(peerCtx, size) == nil {
		return s.quota, nil
	}
	found, _ := s.peer.diskReserves.LoadOrStore(s.member.Disk, semaphore.NewWeighted(maxExtentSize))
	reserve := found.(*semaphore.Weighted)
	if err := reserve.Acquire(ctx, size); err != nil {
		diskQuota.Release(size)
		return nil, err
	}
	return quota{diskQuota, reserve}, nil
}

// quotaReader reads a stream. It holds a part of the disk's quota only while bytes arrive,
// so that a coordinator that is paused or cut off does not block the uploads of others.
type quotaReader struct {
	ctx   context.Context
	conn  net.Conn
	quota quota
	// heldSize is 0 between photos and extents.
	heldSize int64
}

func (r *quotaReader) acquire(size int64) error {
	ctx, cancel := context.WithTimeout(r.ctx, replicaTimeout)
	defer cancel()
	if r.quota.acquire(ctx, size) != nil {
		return fmt.Errorf("the disk's queue has been full for %v", replicaTimeout)
	}
	r.heldSize = size
	return nil
}

func (r *quotaReader) release() {
	r.quota.release(r.heldSize)
	r.heldSize = 0
}

func (r *quotaReader) Read(buffer []byte) (int, error) {
	size := r.heldSize
	if size == 0 {
		return r.readWithin(frameTimeout, buffer)
	}
	count, err := r.readWithin(quotaIdleTimeout, buffer)
	if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		return count, err
	}
	r.release()
	if count, err = r.readWithin(contentIdleTimeout, buffer); err == nil {
		err = r.acquire(size)
	}
	if err != nil {
		return 0, err // io.ReadFull would drop an error that accompanies its last bytes.
	}
	return count, nil
}

func (r *quotaReader) readWithin(timeout time.Duration, buffer []byte) (int, error) {
	_ = r.conn.SetReadDeadline(time.Now().Add(timeout)) // On a closed connection, the read fails too.
	return r.conn.Read(buffer)
}
