package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

const (
	// recoveryGCPercent applies while a volume server replays its logs, which
	// would otherwise fill --gc-headroom before the first request.
	recoveryGCPercent = 10

	memoryTrimPeriod = 5 * time.Second
	// minTrimmedBytes keeps an idle server from collecting.
	minTrimmedBytes = 4 << 20
	// maxQuietBytes is what a quiet server allocates in one period. A busy one with gigabytes
	// of content in memory also goes without a collection, and a forced one would delay its requests.
	maxQuietBytes = 32 << 20
)

// trimMemory returns garbage to the system while a volume server is too quiet to
// collect it. Otherwise any background work would fill the collector's headroom,
// which is meant for load, at the expense of the page cache.
func trimMemory(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/cycles/automatic:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}}
	var previousCycleCount, previousBytes, trimmedUntil uint64
	for async.SleepUntilTick(ctx, memoryTrimPeriod) {
		bufferpool.Trim()
		metrics.Read(samples)
		cycleCount, allocatedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		isQuiet := cycleCount == previousCycleCount && allocatedBytes-previousBytes <= maxQuietBytes
		if isQuiet && allocatedBytes-trimmedUntil >= minTrimmedBytes {
			debug.FreeOSMemory()
			trimmedUntil = allocatedBytes
		}
		previousCycleCount, previousBytes = cycleCount, allocatedBytes
	}
}
