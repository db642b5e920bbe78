package indexnode

import (
	"slices"
	"sync"
	"time"
)

// reportTimes has, for each node, a monotonic time that does not follow the clock reading of its last committed report.
// Its zero value knows no report.
type reportTimes struct {
	mutex  sync.Mutex
	byNode map[int]time.Time
	// changed is closed by the next recordReport. It is nil without a waiter.
	changed chan struct{}
}

func (t *reportTimes) recordReport(nodeIndex int, readTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byNode == nil {
		t.byNode = map[int]time.Time{}
	}
	t.byNode[nodeIndex] = slices.MaxFunc([]time.Time{t.byNode[nodeIndex], readTime}, time.Time.Compare)
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// countReportsSince returns the number of nodes that have read their clocks at minReadTime or later, and a channel that the next report closes.
func (t *reportTimes) countReportsSince(minReadTime time.Time) (nodeCount int, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, readTime := range t.byNode {
		if !readTime.Before(minReadTime) {
			nodeCount++
		}
	}
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return nodeCount, t.changed
}
