package replication

import (
	"sync"
	"time"
)

const (
	// delayWindow is the period whose lowest upload latency is the delay of the queue, as in CoDel.
	delayWindow = 25 * time.Millisecond
	// minQueueLength tells a queue from a few uploads to a slow disk.
	minQueueLength = 16
)

// delayMonitor reports the queueing delay of small uploads, at most once for each delayWindow.
// A nil monitor does nothing.
type delayMonitor struct {
	// reportDelay must not block.
	reportDelay func(time.Duration)

	mutex       sync.Mutex
	windowEnd   time.Time
	windowDelay time.Duration
}

// recordUpload is called when an upload ends, while runningCount others are in progress.
func (m *delayMonitor) recordUpload(latency time.Duration, runningCount int32) {
	if m == nil {
		return
	}
	if runningCount < minQueueLength {
		latency = 0
	}
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.windowDelay = min(m.windowDelay, latency); !now.Before(m.windowEnd) {
		m.reportDelay(m.windowDelay)
		m.windowEnd, m.windowDelay = now.Add(delayWindow), latency
	}
}
