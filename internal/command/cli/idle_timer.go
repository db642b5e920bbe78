package cli

import "time"

// minActiveDuration exceeds the time for which a move that is started again counts as active, even if it copies nothing.
const minActiveDuration = time.Minute

// idleTimer measures for how long an operation has made no progress.
type idleTimer struct {
	remainingCount                 int
	lastIdleTime, lastProgressTime time.Time
}

// measureIdleTime returns 0 unless current is idle.
func (t *idleTimer) measureIdleTime(current progress, now time.Time) time.Duration {
	if current.remainingCount != t.remainingCount || now.Sub(t.lastIdleTime) > minActiveDuration {
		t.remainingCount, t.lastProgressTime = current.remainingCount, now
	}
	if !current.isIdle {
		return 0
	}
	t.lastIdleTime = now
	return now.Sub(t.lastProgressTime)
}
