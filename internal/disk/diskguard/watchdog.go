package diskguard

import (
	"context"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const (
	tickInterval = async.TickInterval

	// A disk is slow while a call is older than stallTimeout.
	stallTimeout = 2 * time.Second
	// It fails if a call is older than hangTimeout, and no probe has succeeded in that time.
	hangTimeout = 20 * time.Second
	// If probes do succeed, the disk works, and may only have a long queue.
	callTimeout = time.Minute
	// If many disks have stalled together, the cause is their controller or the kernel, and their data
	// is intact. They get the time that an unreachable server has by default.
	sharedStallTimeout = 5 * time.Minute

	// A disk is slow from when its slowness has exceeded slownessLimit in slowCountLimit more
	// measurements than it has not, until the reverse is true.
	measurementInterval = time.Second
	slownessLimit       = 3
	slowCountLimit      = 5
)

// Watch updates the disk's health until ctx ends or the disk fails. isStallShared
// reports whether many disks of the server are stalled.
func (g *Guard) Watch(ctx context.Context, isStallShared func() bool) {
	w := watchdog{Guard: g}
	for {
		dueTime := async.GetNextTick(tickInterval)
		select {
		case <-ctx.Done():
			return
		case <-g.failed:
			return
		case <-time.After(time.Until(dueTime)):
			if err := w.advanceTick(time.Since(dueTime), g.IsStalled() && isStallShared()); err != nil {
				_ = g.Fail(err) // The next iteration returns.
			}
		}
	}
}

// IsStalled reports whether a call is older than the stall timeout.
func (g *Guard) IsStalled() bool { return g.GetStats().StallTime >= stallTimeout }

// watchdog is the state of Watch.
type watchdog struct {
	*Guard
	lastSharedStallTick int64
	hasLowThroughput    bool
}

// advanceTick returns an error if the disk is hung.
func (w *watchdog) advanceTick(lateness time.Duration, isStallShared bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tick++
	w.load.schedulingDelay = max(min(lateness, measurementInterval), w.load.schedulingDelay*3/4)
	if isStallShared {
		w.lastSharedStallTick = w.tick
	}
	if w.tick%int64(measurementInterval/tickInterval) == 0 {
		w.measureSlownessLocked()
	}
	oldest := w.findOldestCallLocked()
	stallTime := w.getTimeSinceLocked(oldest.startTick)
	w.stats.StallTime = stallTime
	if stallTime < stallTimeout {
		var reason *string
		if w.hasLowThroughput {
			reason = new(fmt.Sprintf("calls take over %d times as long as on a 7,200 rpm disk", slownessLimit))
		}
		w.slowReason.Store(reason)
		return nil
	}

	stall := fmt.Errorf("%s %s has not returned for %v", oldest.operation, oldest.path, stallTime.Truncate(time.Second))
	w.slowReason.Store(new(stall.Error()))
	ownStallTime := min(stallTime, w.getTimeSinceLocked(w.lastSharedStallTick))
	if min(ownStallTime, w.getTimeSinceLocked(w.lastProbeTick)) >= hangTimeout || ownStallTime >= callTimeout || stallTime >= sharedStallTimeout {
		return stall
	}
	return nil
}

func (w *watchdog) getTimeSinceLocked(tick int64) time.Duration {
	return time.Duration(w.tick-tick) * tickInterval
}

// findOldestCallLocked returns a call of age zero if none is in flight.
func (w *watchdog) findOldestCallLocked() call {
	oldest := call{startTick: w.tick}
	for _, pool := range w.listPools() {
		for _, c := range pool.calls {
			if c.operation != "" && c.startTick < oldest.startTick {
				oldest = c
			}
		}
	}
	return oldest
}

func (w *watchdog) measureSlownessLocked() {
	w.addBusyTimeLocked(time.Since(w.startTime))
	if slowness, isMeasured := w.load.takeSlowness(); isMeasured {
		w.stats.Slowness = slowness
		if slowness > slownessLimit {
			w.load.slowCount = min(w.load.slowCount+1, slowCountLimit)
		} else {
			w.load.slowCount = max(w.load.slowCount-1, 0)
		}
	}
	w.hasLowThroughput = w.load.slowCount == slowCountLimit || w.hasLowThroughput && w.load.slowCount > 0
	if w.load.slowCount > 0 {
		w.probeRequested.Notify() // A slow disk gets few other calls to measure.
	}
}
