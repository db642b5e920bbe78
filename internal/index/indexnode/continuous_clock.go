package indexnode

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// maxContinuousStep covers the age of the expiry clock in the state of an idle index.
const maxContinuousStep = 2 * idleReportInterval

// continuousClock follows the wall time, except for forward steps that no monotonic clock has measured. A wrong step
// looks like a suspension, an outage or the correction of slow clocks, so each waits for names.StepConfirmationDelay.
// It is not safe for concurrent use.
type continuousClock struct {
	// last is nil before the first reading.
	last *timeSample
}

// readTime returns a time up to clockTime, which is the wall time at now.
func (c *continuousClock) readTime(clockTime time.Time, state *schema.State, now time.Time) time.Time {
	continued := time.UnixMilli(max(state.ExpiryClock.GetTimeMs(), names.GetExpiryTimeMs(state)))
	maxStep := maxContinuousStep
	if c.last == nil {
		maxStep = maxClockStep // It covers the restart of all nodes.
	} else if extrapolated := c.last.extrapolate(now); extrapolated.After(continued) {
		continued = extrapolated
	}
	if continued.UnixMilli() == 0 || clockTime.Sub(continued) <= maxStep { // A new index has nothing to expire.
		continued = clockTime
	}
	c.last = &timeSample{continued, now}
	return continued
}
