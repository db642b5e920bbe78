package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

var (
	campaignSeedCount = flag.Uint64("campaign-seeds", 0, "the number of consecutive seeds that TestCampaign runs")
	replayPeriod      = flag.Uint64("replay-period", 16, "TestCampaign runs one in this many seeds twice")
	isReplay          = flag.Bool("replay", false, "run TestReplay")
	outputDirectory   = flag.String("output-directory", "", "a new directory for the output of failed seeds, and the deterministic binary")
)

const (
	// seedTimeout is in real time, and only detects a hang. Most seeds take 15 s, and a few with stripes ten times that.
	seedTimeout = 5 * time.Minute
	// maxExcerptLength bounds what a campaign prints of a failed seed.
	maxExcerptLength = 2000
)

func buildSimulation(t *testing.T, mutations ...overlay.Edit) string {
	// These values are those of the real machine.
	return harness.BuildDeterministic(t, append(slices.Concat(mutations, namedTokenEdits),
		overlay.Edit{Path: "seaweed/format/identity.go", Original: "status.Ino, status.Ctim.Nano()", Replacement: "1, status.Size"},
		overlay.Edit{Path: "seaweed/importer/importer.go", Original: "os.Getpid()", Replacement: "1"},
		overlay.Edit{Path: "net/admission/saturation.go", Original: "metrics.Read(sample)", Replacement: "if true { return 0 }"},
		// A seed has too few deletes to use up the real reserve.
		overlay.Edit{Path: "disk/catalog/sync.go", Original: "reserveSize = 64 << 10", Replacement: "reserveSize = 2 << 10"},
		// A backup's name index is rebuilt on a real disk, whose calls take real time.
		overlay.Edit{Path: "backup/indexcopy/snapshot.go", Original: "FS: vfs.OS{}, Directory: s.directory", Replacement: `FS: vfs.NewMemory(1), Directory: "/data"`},
		// The default scheduler's goroutine outlives a failed Open, which only the exit of a real process repairs.
		overlay.Edit{Path: "index/pebblestore/store.go", Original: "s.options.EnsureDefaults()",
			Replacement: "s.options.EnsureDefaults(); s.options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()"},
	)...)
}

func newSeedCommand(binary string, seed uint64, timeout time.Duration) *exec.Cmd {
	arguments := []string{"-test.v", "-test.run=^TestSeeds$", "-seeds=1", fmt.Sprint("-first-seed=", seed), fmt.Sprint("-test.timeout=", timeout)}
	for _, name := range []string{"rounds", "simulated-time", "fault", "index", "stripes", "logs", "answers"} {
		arguments = append(arguments, fmt.Sprintf("-%s=%s", name, flag.Lookup(name).Value))
	}
	return harness.NewDeterministicCommand(binary, arguments...)
}

func TestReplay(t *testing.T) {
	if !*isReplay {
		t.Skip("run with: make simulate-system-seed")
	}
	command := newSeedCommand(buildSimulation(t), *firstSeed, 0)
	command.Stdout, command.Stderr = os.Stdout, os.Stdout
	require.NoError(t, command.Run())
}

// runSeedProcess returns an error with an excerpt of the output if the seed fails.
func runSeedProcess(binary string, seed uint64, environment ...string) (outcome result, err error) {
	command := newSeedCommand(binary, seed, seedTimeout)
	command.Env = append(command.Env, environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		if *outputDirectory != "" {
			err = errors.Join(err, os.WriteFile(filepath.Join(*outputDirectory, fmt.Sprint(seed, ".log")), output, 0o600))
		}
		excerpt := regexp.MustCompile(`(?s)(` + violationMarker + `|panic: |fatal error: |Error Trace:).*`).Find(output)
		excerpt, _, _ = bytes.Cut(excerpt, []byte(resultMarker))
		return outcome, fmt.Errorf("%w: %.*s", err, maxExcerptLength, excerpt)
	}
	_, encoded, _ := bytes.Cut(output, []byte(resultMarker))
	err = json.NewDecoder(bytes.NewReader(encoded)).Decode(&outcome)
	return outcome, err
}

// runSeedsUntil calls run for consecutive seeds on all cores, and starts none after ctx has ended.
func runSeedsUntil(ctx context.Context, run func(seed uint64)) {
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for ctx.Err() == nil {
				run(*firstSeed + startedCount.Add(1) - 1)
			}
		})
	}
	workers.Wait()
}

func TestCampaign(t *testing.T) {
	if *campaignSeedCount == 0 {
		t.Skip("run with: make simulate-system")
	}
	binary := buildSimulation(t)
	if *outputDirectory != "" {
		require.NoError(t, os.CopyFS(*outputDirectory, os.DirFS(filepath.Dir(binary))))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	total, passedCount := result{Counts: map[string]int{}}, 0
	runSeedsUntil(ctx, func(seed uint64) {
		if seed-*firstSeed >= *campaignSeedCount {
			cancel()
			return
		}
		outcome, err := runSeedProcess(binary, seed)
		if err == nil && (seed-*firstSeed)%*replayPeriod == 0 {
			err = checkReplay(binary, seed, outcome.Trace)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		} else {
			passedCount++
			total.addResult(outcome)
		}
	})
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		fmt.Fprintf(t.Output(), "%9d %s\n", total.Counts[name], name)
	}
	t.Logf("%d seeds passed, in %v of simulated time", passedCount, total.Duration.Round(time.Second))
	for _, name := range total.listUnreachedCounts() {
		t.Errorf("no seed reached the %s", name)
	}
}

// checkReplay changes the times of the collections, and so the addresses of objects.
func checkReplay(binary string, seed, expectedTrace uint64) error {
	replayed, err := runSeedProcess(binary, seed, "GOGC=130")
	if err != nil || replayed.Trace != expectedTrace {
		return errors.Join(fmt.Errorf("a replay has the trace %x, expected %x", replayed.Trace, expectedTrace), err)
	}
	return nil
}

func (r *result) addResult(other result) {
	r.Duration += other.Duration
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
}

// listUnreachedCounts is empty if -fault restricts the rounds.
func (r *result) listUnreachedCounts() []string {
	return filterElements(listRequiredCounts(), func(name string) bool { return r.Counts[name] == 0 && *firstFault == "" })
}
