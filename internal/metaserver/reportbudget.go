package metaserver

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// reportGracePeriod is how long a digest may differ before a full report is due:
	// the server may just be creating or erasing a replica.
	reportGracePeriod = time.Second
	// reportInterval limits the reports of a server whose digest keeps differing.
	reportInterval = time.Minute
	// reportedStatusesPerSecond lets five nodes take in 900,000 replicas within five seconds.
	reportedStatusesPerSecond = 40_000
)

// reportBudget decides when a server sends the status of all its replicas.
// Only the goroutine that answers heartbeats uses it.
type reportBudget struct {
	limiter *rate.Limiter
	// dueTimes has the servers whose digest differs.
	dueTimes map[uint32]time.Time
}

func newReportBudget() *reportBudget {
	return &reportBudget{
		limiter:  rate.NewLimiter(reportedStatusesPerSecond, reportedStatusesPerSecond/4),
		dueTimes: make(map[uint32]time.Time),
	}
}

// admit reports whether the server should start a full report now.
func (b *reportBudget) admit(now time.Time, server uint32, digestDiffers bool, replicaCount int) bool {
	dueTime, found := b.dueTimes[server]
	switch {
	case !digestDiffers:
		delete(b.dueTimes, server)
	case !found:
		b.dueTimes[server] = now.Add(reportGracePeriod)
	case now.After(dueTime) && b.limiter.AllowN(now, min(replicaCount, b.limiter.Burst())):
		b.dueTimes[server] = now.Add(reportInterval)
		return true
	}
	return false
}
