package client

import (
	"container/list"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// minWindowBytes is the initial size of the window. minWindowCount uploads run whatever their size.
const minWindowBytes, minWindowCount = 2 << 20, 8

// maxUnwindowedSize is the size up to which the limit on the count of uploads also bounds their bytes.
const maxUnwindowedSize = 4 << 10

const windowLatency = 2 * timeouts.Promised

// burstTimeoutFactor is how many fixed timeouts a queue may last before it counts as an overload, and no longer as a burst.
const burstTimeoutFactor = 5

// sendWindow bounds the bytes of the uploads in progress, as TCP's congestion window does. More than the client's link
// carries in a few seconds would starve each other and the pings, and fail on a healthy cluster.
// The zero value is ready to use.
type sendWindow struct {
	// hasFixedTimeout makes a waiter time out although other uploads succeed, except in a burst.
	hasFixedTimeout bool
	link            *dial.Link

	mutex sync.Mutex
	// extraBytes is the size of the window beyond minWindowBytes.
	extraBytes, runningBytes int64
	running, waiters         list.List // Of *windowWaiter, oldest first.
	// congestedUntil follows the last waiter that left. Until then the newest goes first, as in a limiter.
	congestedUntil time.Time
	// burstStart is when the last upload arrived at an empty queue, outside an overload.
	burstStart time.Time
	// lastPromptSuccess is that of an upload that took less than timeouts.Promised.
	lastSuccess, lastPromptSuccess time.Time
}

type windowWaiter struct {
	size     int64
	admitted chan struct{}
	// running is its element of the running uploads, or nil until it is admitted.
	running       *list.Element
	admissionTime time.Time
}

// run calls attempt once the window has room for size bytes. It waits for timeout, which each success starts anew.
// Unless that is fixed, it also lasts until the uploads that were running at its start have ended: their own progress bounds those.
func (w *sendWindow) run(ctx context.Context, size int64, timeout time.Duration, attempt func() error) error {
	queued := &windowWaiter{size: size, admitted: make(chan struct{})}
	if err := w.acquire(ctx, queued, timeout); err != nil {
		return err
	}
	startTime := time.Now()
	err := attempt()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch now := time.Now(); {
	case err == nil && now.Sub(startTime) < timeouts.Promised && w.hasUploadSince(now.Add(-targetLatency)) && w.link.GetSharedDelay() > 0:
		// Connections share a full link unequally, so a larger window would only queue at the slowest.
		w.lastSuccess, w.extraBytes = now, min(w.extraBytes, max(w.runningBytes-minWindowBytes, 0))
	case err == nil && now.Sub(startTime) < timeouts.Promised:
		w.lastSuccess, w.lastPromptSuccess = now, now
		w.extraBytes += size
	case err == nil:
		// The link is full, or the cluster is slow or distant. The window settles where an upload takes windowLatency.
		if w.lastSuccess = now; w.lastPromptSuccess.Before(startTime) {
			w.extraBytes = min(w.extraBytes, w.runningBytes) + size/4
			if now.Sub(startTime) > windowLatency {
				w.extraBytes = max(w.extraBytes-size*3/4, 0)
			}
		}
	case (errors.Is(err, errSilentServer) || errors.Is(err, errDeadConnection)) && w.lastPromptSuccess.Before(startTime):
		w.extraBytes = min(w.extraBytes, w.runningBytes/2)
	}
	w.release(queued)
	return err
}

func (w *sendWindow) acquire(ctx context.Context, queued *windowWaiter, timeout time.Duration) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiters.Len() == 0 && time.Until(w.congestedUntil) <= 0 {
		w.burstStart = time.Now()
	}
	element := w.waiters.PushBack(queued)
	w.admitWaiters()
	previousLength := math.MaxInt
	for remaining, startTime := timeout, time.Now(); queued.running == nil; {
		if remaining <= 0 || ctx.Err() != nil {
			w.waiters.Remove(element)
			w.congestedUntil = time.Now().Add(windowLatency)
			if ctx.Err() != nil {
				return rpc.Errorf(rpc.Overloaded, "%w: %w", errOverloaded, ctx.Err())
			}
			return errRefused
		}
		w.mutex.Unlock()
		select {
		case <-queued.admitted:
		case <-ctx.Done():
		case <-time.After(remaining):
		}
		w.mutex.Lock()
		if w.lastSuccess.After(startTime) {
			startTime = w.lastSuccess
		}
		if remaining = timeout - time.Since(startTime); w.hasFixedTimeout {
			remaining = min(remaining, burstTimeoutFactor*timeout-time.Since(w.burstStart))
			if w.waiters.Len() > previousLength {
				remaining = 0 // The queue of a burst shrinks.
			}
			previousLength = w.waiters.Len()
		} else if w.hasUploadSince(startTime) {
			remaining = max(remaining, timeouts.Promised)
		}
	}
	return nil
}

// The other methods need the mutex.

// hasUploadSince reports whether an upload has been running since startTime or longer.
func (w *sendWindow) hasUploadSince(startTime time.Time) bool {
	return w.running.Len() > 0 && !w.running.Front().Value.(*windowWaiter).admissionTime.After(startTime)
}

func (w *sendWindow) release(finished *windowWaiter) {
	w.runningBytes -= finished.size
	w.running.Remove(finished.running)
	w.admitWaiters()
}

func (w *sendWindow) admitWaiters() {
	for w.waiters.Len() > 0 && (w.running.Len() < minWindowCount || w.runningBytes < minWindowBytes+w.extraBytes) {
		element := w.waiters.Front()
		if time.Until(w.congestedUntil) > 0 {
			element = w.waiters.Back()
		}
		next := w.waiters.Remove(element).(*windowWaiter)
		w.runningBytes += next.size
		next.running, next.admissionTime = w.running.PushBack(next), time.Now()
		close(next.admitted)
	}
}
