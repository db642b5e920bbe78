// Package harness has the simulated clock, network, disks and processes on which test/simulation and
// test/fencing run the production nodes, and the runtime that makes a seed repeatable.
package harness

import (
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// RunBubble runs test on a simulated clock, with crypto/rand derived from seed.
func RunBubble(t *testing.T, seed uint64, test func(t *testing.T)) {
	cryptotest.SetGlobalRandom(t, seed)
	seedRuntime(seed)
	synctest.Test(t, func(t *testing.T) {
		// Package variables hold the real time at which the process started.
		time.Sleep(time.Until(startTime))
		async.SetTickOrigin(time.Now().Add(time.Duration(rand.New(rand.NewPCG(seed, seed)).Int64N(int64(time.Minute)))))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The clock stops with the test, and goroutines may be sleeping.
		test(t)
	})
}

var startTime = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// GetElapsed returns the simulated time since the start of the test. It is the same in every Process.
func GetElapsed() time.Duration { return time.Duration(getBubbleUnixNano() - startTime.UnixNano()) }
