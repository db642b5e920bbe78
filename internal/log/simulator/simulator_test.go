package simulator

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount      = flag.Uint64("seeds", 300, "the number of seeds of TestSeeds")
	delaySeedCount = flag.Uint64("delay-seeds", 1, "the number of seeds for each case of TestFaultyNodesDoNotDelayOthers")
	isTraced       = flag.Bool("trace-events", false, "print the faults and requests of each seed; use with -seeds 1")
)

// minCoverageSeedCount seeds must inject every fault and reach all rarePaths.
const minCoverageSeedCount = 2000

var rarePaths = []string{
	"batches hidden by a snapshot", "batches recovered by a takeover", "batches that lost their slot",
	"commands proposed again", "commands repeated above a snapshot", "commits between a seal and its finality",
	"corrupt disks detected", "disks recovered", "entries fetched", "histories checked for a witness", "lanes revoked", "losses of history detected",
	"processes stopped by a disk error", "read rounds hedged", "reads that waited for a conflict", "requests refused by a minority",
	"rollbacks detected", "skips chosen by a proxy", "snapshots installed", "superseded votes discarded",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // runs are short-lived garbage
	os.Exit(m.Run())
}

// TestSeeds runs consecutive seeds on all cores, and reports the lowest that fails.
func TestSeeds(t *testing.T) {
	var (
		startedCount atomic.Uint64
		workers      sync.WaitGroup
		mutex        sync.Mutex
		total        = Counters{}
		failures     = map[uint64]error{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < *seedCount; offset = startedCount.Add(1) - 1 {
				counters, err := runSeed(*firstSeed + offset)
				mutex.Lock()
				total.Add(counters)
				if err != nil {
					failures[offset] = err
					startedCount.Add(*seedCount)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	if len(failures) > 0 {
		offset := slices.Min(slices.Collect(maps.Keys(failures)))
		t.Fatalf("%v\nreproduce with: make simulate-seed SEED=%d", failures[offset], *firstSeed+offset)
	}

	t.Logf("%d seeds passed", *seedCount)
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%12d %s", total[name], name)
	}
	if *seedCount >= minCoverageSeedCount {
		for _, name := range rarePaths {
			require.NotZero(t, total[name], name)
		}
		for _, fault := range allFaults {
			require.NotZero(t, total["fault: "+fault.name], fault.name)
		}
	}
}

func runSeed(seed uint64) (Counters, error) {
	if *isTraced {
		return Run(seed, os.Stdout)
	}
	return Run(seed, nil)
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(20) {
		var traces [2]strings.Builder
		for index := range traces {
			_, err := Run(seed, &traces[index])
			require.NoError(t, err)
		}
		require.Equal(t, traces[0].String(), traces[1].String(), "seed %d", seed)
	}
}
