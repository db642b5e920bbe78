package async

import (
	"context"
	"time"
)

// TickInterval is the period of a server's background tasks, or divides it. Waking an idle process costs
// more than most of those tasks do, so they share their wake-ups (journal/small-files.md).
const TickInterval = 200 * time.Millisecond

// tickOrigin differs between processes, so that the servers of a cluster do not all wake together.
var tickOrigin = time.Now()

// SetTickOrigin gives a simulation a phase that its seed decides. No periodic task may be running.
func SetTickOrigin(origin time.Time) { tickOrigin = origin }

// GetNextTick returns the first time after now that is a multiple of interval from this process's origin.
func GetNextTick(interval time.Duration) time.Time {
	now := time.Now()
	elapsed := (now.Sub(tickOrigin)%interval + interval) % interval // The clock of testing/synctest starts before the origin.
	return now.Add(interval - elapsed)
}

// SleepUntilTick waits until GetNextTick(interval). It returns false if ctx ends first.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, time.Until(GetNextTick(interval)))
}
