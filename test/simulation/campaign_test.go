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
	campaignTime    = flag.Duration("campaign-time", 0, "how long TestCampaign starts seeds")
	isReplay        = flag.Bool("replay", false, "run TestReplay")
	outputDirectory = flag.String("output-directory", "", "a new directory for the output of failed seeds, and the deterministic binary")
)

const (
	// replayPeriod selects the seeds that a campaign runs twice.
	replayPeriod = 16
	// seedTimeout is in real time. A seed takes about 10 s.
	seedTimeout = 3 * time.Minute
	// maxExcerptLength bounds what a campaign prints of a failed seed.
	maxExcerptLength = 2000
)

func buildSimulation(t *testing.T, mutations ...overlay.Edit) string {
	// The importer stores these values of the real machine.
	return harness.BuildDeterministic(t, append(mutations,
		overlay.Edit{Path: "seaweed/format/identity.go", Original: "status.Ino, status.Ctim.Nano()", Replacement: "1, status.Size"},
		overlay.Edit{Path: "seaweed/importer/importer.go", Original: "os.Getpid()", Replacement: "1"},
	)...)
}

func newSeedCommand(binary string, seed uint64, timeout time.Duration) *exec.Cmd {
	arguments := []string{"-test.v", "-test.run=^TestSeeds$", "-seeds=1", fmt.Sprint("-first-seed=", seed), fmt.Sprint("-test.timeout=", timeout)}
	for _, name := range []string{"rounds", "simulated-time", "fault", "logs", "answers"} {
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
func runSeedProcess(binary string, seed uint64) (outcome result, err error) {
	output, err := newSeedCommand(binary, seed, seedTimeout).CombinedOutput()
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
	if *campaignTime == 0 {
		t.Skip("run with: make simulate-system")
	}
	binary := buildSimulation(t)
	if *outputDirectory != "" {
		require.NoError(t, os.CopyFS(*outputDirectory, os.DirFS(filepath.Dir(binary))))
	}
	ctx, cancel := context.WithTimeout(t.Context(), *campaignTime)
	defer cancel()
	var mutex sync.Mutex
	total, passedCount := result{Counts: map[string]int{}}, 0
	runSeedsUntil(ctx, func(seed uint64) {
		outcome, err := runSeedProcess(binary, seed)
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
			return
		}
		if (seed-*firstSeed)%replayPeriod == 0 {
			if replayed, err := runSeedProcess(binary, seed); err != nil || replayed.Trace != outcome.Trace {
				t.Errorf("seed %d: a replay has the trace %x, expected %x; error: %v", seed, replayed.Trace, outcome.Trace, err)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		passedCount++
		total.Duration += outcome.Duration
		for name, count := range outcome.Counts {
			total.Counts[name] += count
		}
	})
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		fmt.Fprintf(t.Output(), "%9d %s\n", total.Counts[name], name)
	}
	t.Logf("%d seeds passed, in %v of simulated time", passedCount, total.Duration.Round(time.Second))
	for _, name := range listRequiredCounts() {
		if total.Counts[name] == 0 && *firstFault == "" {
			t.Errorf("no seed reached the %s", name)
		}
	}
}
