package metaserver

import "time"

const (
	// reportGracePeriod is how long a digest may differ before a full report is due:
	// the server may just be creating or erasing a replica.
	reportGracePeriod = time.Second
	// reportInterval limits the reports of a server whose digest keeps differing.
	reportInterval = time.Minute
	// minPageLength is the number of statuses that shows a report in progress.
	minPageLength = 256
)

// reportSchedule has, for each server whose digest differs, when its full report
// is due. drainHeartbeats bounds the rate at which reports are committed. Only
// the goroutine that answers heartbeats uses the schedule.
type reportSchedule map[uint32]time.Time

// reportProgress is what one heartbeat shows of a server's full report.
type reportProgress struct {
	digestDiffers             bool
	statusCount, replicaCount int
}

// isDue reports whether to ask the server for a full report. It keeps asking until
// a page arrives, because the response to a hedged heartbeat may be discarded.
func (r reportSchedule) isDue(now time.Time, server uint32, progress reportProgress) bool {
	dueTime, found := r[server]
	switch {
	case !progress.digestDiffers:
		delete(r, server)
	case !found:
		r[server] = now.Add(reportGracePeriod)
	case now.Before(dueTime):
	case progress.statusCount >= min(minPageLength, progress.replicaCount):
		r[server] = now.Add(reportInterval)
	default:
		return true
	}
	return false
}
