package storage

import "time"

const (
	// transferTimePerByte is that of a hard disk, 200 MB/s.
	transferTimePerByte = 5 * time.Nanosecond
	// The mean cost follows the last costSampleCount cycles, each counted with at most maxCostSample.
	costSampleCount = 32
	maxCostSample   = 100 * time.Millisecond
	// Pacing starts at a mean cost that one stall of flash does not reach.
	startPacingCost = 8 * time.Millisecond
	stopPacingCost  = 4 * time.Millisecond
	// The interval is this share of the mean cost, so it shrinks unless stalls take the remaining share of the time.
	pacingPercent = 95
	// maxPacingInterval is about what a sync takes on a hard disk anyway.
	maxPacingInterval = 25 * time.Millisecond
	// maxPacedBytes in a disk's queue are worth a sync at any time.
	maxPacedBytes = 4 << 20
)

// cyclePacer spaces the commit cycles of a disk that is short of syncs (journal/commit-cycle.md).
//
// A device with a limit on its operations completes several syncs at once, and then stalls. Unpaced, each of those
// syncs takes the first few uploads to arrive, and the others wait for the stall. Evenly spaced, the syncs never stall.
type cyclePacer struct {
	lastStart time.Time
	// meanCost is the time of a cycle and its delay. Without a delay, the time of its bytes is excluded.
	meanCost time.Duration
	isPacing bool
}

// getDelay returns how long a cycle that is ready at now must wait.
func (p *cyclePacer) getDelay(now time.Time, queuedBytes int64) time.Duration {
	if !p.isPacing || queuedBytes >= maxPacedBytes {
		return 0
	}
	return max(min(p.meanCost*pacingPercent/100, maxPacingInterval)-now.Sub(p.lastStart), 0)
}

// cycleSample describes a finished cycle.
type cycleSample struct {
	start           time.Time
	delay, duration time.Duration
	// largeBytes is the part of byteCount in large records.
	byteCount, largeBytes int64
}

func (p *cyclePacer) recordCycle(s cycleSample) {
	cost := s.delay + s.duration
	if s.delay == 0 {
		cost -= time.Duration(s.byteCount) * transferTimePerByte
	}
	if 2*s.largeBytes <= s.byteCount {
		cost = 0 // Small files are left to the journal, which only frequent cycles open.
	}
	p.lastStart = s.start
	p.meanCost += (min(max(cost, 0), maxCostSample) - p.meanCost) / costSampleCount
	p.isPacing = p.meanCost >= startPacingCost || p.isPacing && p.meanCost >= stopPacingCost
}
