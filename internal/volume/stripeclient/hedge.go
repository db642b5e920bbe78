package stripeclient

import (
	"sync/atomic"
	"time"
)

const (
	// hedgeDelay is how long a read waits for its shard before it is also decoded.
	hedgeDelay = 250 * time.Millisecond
	// A hedge reads as many disks as the code has data shards. One in readsPerHedge reads may, and maxHedgeBurst at once.
	readsPerHedge = 20
	maxHedgeBurst = 10
	// probeTimeout tells a silent server, whose shards are decoded without a budget, from a busy disk.
	probeTimeout = 100 * time.Millisecond
)

// hedgeBudget is a token bucket that reads fill. The zero value is full.
type hedgeBudget struct {
	// debt is the number of reads that would fill the bucket.
	debt atomic.Int32
}

func (b *hedgeBudget) recordRead() {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.CompareAndSwap(debt, debt-1) // A read that loses the race earns nothing.
	}
}

func (b *hedgeBudget) tryTake() bool {
	for {
		debt := b.debt.Load()
		if debt+readsPerHedge > maxHedgeBurst*readsPerHedge {
			return false
		}
		if b.debt.CompareAndSwap(debt, debt+readsPerHedge) {
			return true
		}
	}
}
