package names

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// StepConfirmationDelay is how long a forward step of the clocks must persist before it expires objects and uploads.
const StepConfirmationDelay = 24 * time.Hour

// GetExpiryTimeMs returns the time by which objects and uploads expire. It never decreases, and never exceeds the log time.
func GetExpiryTimeMs(state *schema.State) int64 {
	if state.ExpiryClock.GetTimeMs() == 0 {
		return state.TimeMs
	}
	return min(state.ExpiryClock.TimeMs, state.TimeMs)
}

// hasExpired reports whether the expiry time has reached timeMs. 0 means never.
func (v *view) hasExpired(timeMs int64) bool {
	return timeMs != 0 && timeMs <= GetExpiryTimeMs(v.state)
}

// advanceExpiryClock must precede the report's change of the log time.
func (t *transaction) advanceExpiryClock(report *schema.ReportNode) {
	if report.ContinuousClockMs == 0 || t.state.ClusterVersion < uint32(version.Cluster5) {
		return
	}
	if t.state.ExpiryClock == nil {
		t.state.ExpiryClock = &schema.ExpiryClock{TimeMs: t.state.TimeMs}
	}
	clock := t.state.ExpiryClock
	clock.TimeMs = max(clock.TimeMs, report.ContinuousClockMs)
	stepMs := max(0, report.ContinuousClockMs+report.StepMs-clock.TimeMs)
	if clock.PendingStepMs == 0 {
		clock.PendingStepMs, clock.ConfirmationTimeMs = stepMs, clock.TimeMs+StepConfirmationDelay.Milliseconds()
	}
	// Only the part that every report has shown is confirmed. A further step gets its own delay afterwards.
	clock.PendingStepMs = min(clock.PendingStepMs, stepMs)
	if clock.TimeMs >= clock.ConfirmationTimeMs {
		clock.TimeMs, clock.PendingStepMs = clock.TimeMs+clock.PendingStepMs, 0
	}
}
