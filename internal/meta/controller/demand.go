package controller

import (
	"sync/atomic"
	"time"
)

// demandRoundCount is the number of past rounds that predict the demand
// for volumes: two seconds, which outlasts the loss of a node.
const demandRoundCount = 8

// demandTracker counts the volumes that uploads have filled recently. A spare volume stays
// writable until it is full, so an excess never decays and nothing else may count as demand.
type demandTracker struct {
	// fillCount covers the time since the last round.
	fillCount atomic.Int64

	// Only predictFills uses the remaining fields.
	fillCounts  [demandRoundCount]int
	roundCount  int
	catchUpTime time.Time // As of the last round.
}

func (t *demandTracker) countFill() { t.fillCount.Add(1) }

// predictFills is called once in each round. The state has every command from before catchUpTime.
func (t *demandTracker) predictFills(now, catchUpTime time.Time) (volumeCount int) {
	fillCount := int(t.fillCount.Swap(0))
	if now.Sub(t.catchUpTime) > demandRoundCount*roundPeriod {
		fillCount = 0 // The node may have applied old commands, after a start, a pause or a partition.
	}
	t.roundCount++
	t.fillCounts[t.roundCount%demandRoundCount], t.catchUpTime = fillCount, catchUpTime
	for _, count := range t.fillCounts {
		volumeCount += count
	}
	return volumeCount
}
