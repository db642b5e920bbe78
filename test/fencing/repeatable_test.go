package fencing

import (
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

var isRepeatable = flag.Bool("repeatable", false, "run the tests that build this package with a deterministic runtime")

func newEdit(path, original, replacement string) overlay.Edit {
	return overlay.Edit{Path: path, Original: original, Replacement: replacement}
}

var buildRepeatable = harness.BuildDeterministic

type seedResult struct {
	seed   uint64
	output string
	err    error
}

func runRepeatable(binary string, seed uint64, arguments ...string) seedResult {
	command := harness.NewDeterministicCommand(binary, append([]string{
		"-test.v", "-test.timeout=2m", "-test.run=^TestSeeds$", "-seeds=1", fmt.Sprint("-first-seed=", seed), fmt.Sprint("-logs=", *showsLogs),
	}, arguments...)...)
	output, err := command.CombinedOutput()
	return seedResult{seed, string(output), err}
}

// runSeeds runs the seeds in parallel processes, and calls visit in their order until it returns false.
func runSeeds(binary string, visit func(seedResult) bool) {
	for seed, end := *firstSeed, *firstSeed+*seedCount; seed < end; {
		results := make([]seedResult, min(end-seed, uint64(runtime.GOMAXPROCS(0))))
		var processes sync.WaitGroup
		for index := range results {
			processes.Go(func() { results[index] = runRepeatable(binary, seed+uint64(index)) })
		}
		processes.Wait()
		for _, result := range results {
			if !visit(result) {
				return
			}
		}
		seed += uint64(len(results))
	}
}

func TestRepeatableSeeds(t *testing.T) {
	if !*isRepeatable {
		t.Skip("run with: make simulate-disks")
	}
	binary, answers := buildRepeatable(t), regexp.MustCompile(`answers \w{16}.*`)
	runSeeds(binary, func(result seedResult) bool {
		if !assert.NoError(t, result.err, "seed %d:\n%s", result.seed, result.output) {
			return true
		}
		summary := answers.FindString(result.output)
		t.Log("seed", result.seed, summary)
		if result.seed < *firstSeed+3 {
			require.NotEmpty(t, summary)
			assert.Equal(t, summary, answers.FindString(runRepeatable(binary, result.seed).output), "seed %d is not repeatable", result.seed)
		}
		return true
	})
}
