package replica

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	readPeriodCount = 6
	readPeriod      = time.Hour / readPeriodCount
	// minReportedReadRate spares the heartbeats the changes of volumes that are hardly read.
	minReportedReadRate = 64
)

// readRate counts the reads of a replica that the read cache did not serve.
type readRate struct {
	currentCount atomic.Uint32
	// The remaining fields belong to DescribeReplicas. counts has the periods of the last hour, newest first.
	counts      [readPeriodCount]uint32
	periodStart time.Time
}

// RecordRead counts a read of a client.
func (r *Replica) RecordRead() { r.status.reads.currentCount.Add(1) }

// getReadsPerHour returns protocol.ReplicaStatus.ReadsPerHour.
func (r *readRate) getReadsPerHour(now time.Time) uint32 {
	if r.periodStart.IsZero() {
		r.periodStart = now
	} else if now.Sub(r.periodStart) >= readPeriod {
		copy(r.counts[1:], r.counts[:])
		r.counts[0], r.periodStart = r.currentCount.Swap(0), now
	}
	rate := slices.Min(r.counts[:]) * uint32(len(r.counts))
	if rate < minReportedReadRate {
		return 0
	}
	return 1 << (bits.Len32(rate) - 1)
}
