package controller

import (
	"cmp"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
)

const (
	// stallReportDelay is the time without progress after which the status calls a copy stalled.
	stallReportDelay = 30 * time.Second
	// stallMemory is how long after a stall a server that makes no progress is the last choice for a move.
	stallMemory = 10 * time.Minute
	// maxCopyRestartCount is how often a copy may start over before only a new maximum counts as progress.
	maxCopyRestartCount = 2
	// minCopyStepBytes is the least growth between two rounds that counts as copying. Less is a whole
	// file, which raises the file count, or tombstones. Storage writes a longer file in records of 1 MiB.
	minCopyStepBytes = 512 << 10
)

// stallTracker measures for how long moves and repairs have made no progress. A server queues its
// copies, so the progress of one counts for all. Its times are sums of the gaps between rounds.
type stallTracker struct {
	mutex         sync.Mutex
	lastRoundTime time.Time
	now           time.Duration
	copies        map[uint32]map[uint32]trackedCopy // By volume and replica.
	servers       map[uint32]serverProgress
}

type trackedCopy struct {
	scheduler.PendingCopy
	startTime time.Duration
	// suspendedStall is the stall time that a copy had when HasSource was last set, and resumes with.
	suspendedStall time.Duration
	// restartCount counts the decreases of Progress since it reached maxProgress. A failed copy frees its space.
	maxProgress  int64
	restartCount int
	// ignoredBytes is the sum of the steps below minCopyStepBytes.
	ignoredBytes int64
}

func (c *trackedCopy) getCopyProgress() int64 { return int64(c.Progress) - c.ignoredBytes }

// compareProgress sets ignoredBytes, maxProgress and restartCount.
func (c *trackedCopy) compareProgress(previous trackedCopy) (hasAdvanced bool) {
	c.ignoredBytes = previous.ignoredBytes
	if step := int64(c.SizeBytes) - int64(previous.SizeBytes); step > 0 && step < minCopyStepBytes {
		c.ignoredBytes += step
	}
	progress, previousProgress := c.getCopyProgress(), previous.getCopyProgress()
	if c.maxProgress = max(progress, previous.maxProgress); c.maxProgress == previous.maxProgress {
		c.restartCount = previous.restartCount
	}
	if progress < previousProgress {
		c.restartCount++
	}
	return progress > previousProgress && c.restartCount <= maxCopyRestartCount
}

type serverProgress struct{ progressTime, stalledUntil time.Duration }

func newStallTracker() *stallTracker {
	return &stallTracker{copies: make(map[uint32]map[uint32]trackedCopy), servers: make(map[uint32]serverProgress)}
}

func (t *stallTracker) startRound(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.now, t.lastRoundTime = t.now+min(now.Sub(t.lastRoundTime), maxObservedGap), now
}

// recordCopies replaces the pending copies of a volume.
func (t *stallTracker) recordCopies(volume uint32, pendingCopies []scheduler.PendingCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(pendingCopies) == 0 {
		delete(t.copies, volume)
		return
	}
	copies := make(map[uint32]trackedCopy, len(pendingCopies))
	for _, pending := range pendingCopies {
		pending.AccountedReport = cmp.Or(pending.AccountedReport, t.copies[volume][pending.Replica].AccountedReport)
		tracked, server := trackedCopy{PendingCopy: pending, startTime: t.now}, t.servers[pending.Server]
		previous, found := t.copies[volume][pending.Replica]
		hasAdvanced := tracked.compareProgress(previous)
		switch {
		case hasAdvanced: // Progress discards the suspended stall time.
		case !pending.HasSource && previous.HasSource:
			tracked.suspendedStall = t.measureStall(previous)
		case !pending.HasSource:
			tracked.suspendedStall = previous.suspendedStall
		default:
			tracked.startTime -= previous.suspendedStall
		}
		if found && previous.HasSource == pending.HasSource {
			tracked.startTime = previous.startTime
			if hasAdvanced {
				server.progressTime = t.now
			} else if pending.HasSource && t.measureStall(tracked) >= stallReportDelay {
				server.stalledUntil = t.now + stallMemory
			}
		}
		copies[pending.Replica], t.servers[pending.Server] = tracked, server
	}
	t.copies[volume] = copies
}

// recordProgress notes that a replica has reported a file. A small copy ends between two rounds.
func (t *stallTracker) recordProgress(volume, replica uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked, found := t.copies[volume][replica]; found {
		tracked.restartCount = 0
		t.copies[volume][replica], t.servers[tracked.Server] = tracked, serverProgress{progressTime: t.now}
	}
}

func (t *stallTracker) measureStall(tracked trackedCopy) time.Duration {
	return t.now - max(tracked.startTime, t.servers[tracked.Server].progressTime)
}

// getStalls returns scheduler.Ages.Stalls.
func (t *stallTracker) getStalls(volume uint32) (stalls map[uint32]time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if copies := t.copies[volume]; copies != nil {
		stalls = make(map[uint32]time.Duration, len(copies))
		for replica, tracked := range copies {
			stalls[replica] = t.measureStall(tracked)
		}
	}
	return stalls
}

// getAccountedReports returns scheduler.Ages.AccountedReports.
func (t *stallTracker) getAccountedReports(volume uint32) (reports map[uint32]metadata.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if copies := t.copies[volume]; copies != nil {
		reports = make(map[uint32]metadata.Version, len(copies))
		for replica, tracked := range copies {
			reports[replica] = tracked.AccountedReport
		}
	}
	return reports
}

func (t *stallTracker) isCopyStalled(volume, replica uint32) bool {
	return t.getStalls(volume)[replica] >= stallReportDelay
}

func (t *stallTracker) isServerStalled(server uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now < t.servers[server].stalledUntil
}
