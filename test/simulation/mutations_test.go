package simulation

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
)

var (
	mutationSeedCount = flag.Uint64("mutation-seeds", 0, "the number of seeds after which TestMutations counts a bug as missed")
	maxMissedBugCount = flag.Int64("max-missed-bugs", 0, "the number of bugs that TestMutations may miss")
)

const enabledBugSource = `package %s; import ("os"; "path/filepath"); var enabledBug = filepath.Base(os.Args[0])`

// listBugEdits returns the edits of all fixedBugs. The name of the executable enables one, so one build serves all.
func listBugEdits() (edits []overlay.Edit) {
	hasVariable := map[string]bool{}
	for _, bug := range fixedBugs {
		for _, edit := range bug.edits {
			edit.Replacement = strings.ReplaceAll(edit.Replacement, bugCondition, fmt.Sprintf("(enabledBug == %q)", bug.name))
			edits = append(edits, edit)
			if directory := filepath.Dir(edit.Path); !hasVariable[directory] {
				hasVariable[directory] = true
				edits = append(edits, overlay.Edit{Path: directory + "/enabled_bug.go", Replacement: fmt.Sprintf(enabledBugSource, filepath.Base(directory))})
			}
		}
	}
	return edits
}

func TestMutationsApply(t *testing.T) {
	t.Chdir("../../internal")
	overlay.Write(t, listBugEdits())
}

// A bug is found by a seed that violates an invariant with it, and passes without it.
func TestMutations(t *testing.T) {
	if *mutationSeedCount == 0 {
		t.Skip("run with: make simulate-system-mutations")
	}
	control := buildSimulation(t, listBugEdits()...)
	var missedCount atomic.Int64
	t.Cleanup(func() { assert.LessOrEqual(t, missedCount.Load(), *maxMissedBugCount, "missed bugs") })
	for _, bug := range fixedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			mutant := filepath.Join(t.TempDir(), bug.name)
			require.NoError(t, os.Symlink(control, mutant))
			if !findViolation(t, bug, mutant, control) {
				t.Logf("%s: missed by those of %d seeds whose first fault matches %q", bug.name, *mutationSeedCount, bug.faultPattern)
				missedCount.Add(1)
			}
		})
	}
}

// getFirstFault returns the fault with which runRound starts seed in the deterministic build, without -fault and -stripes.
func getFirstFault(seed uint64) fault {
	available := filterElements(faults, func(f fault) bool { return isStripeSeed(seed) || !f.needsStripes })
	return available[seed%uint64(len(available))]
}

func findViolation(t *testing.T, bug fixedBug, mutant, control string) (isFound bool) {
	for seed := *firstSeed; seed < *firstSeed+*mutationSeedCount; seed++ {
		if !regexp.MustCompile(bug.faultPattern).MatchString(getFirstFault(seed).name) {
			continue
		}
		_, err := runSeedProcess(mutant, seed)
		if err == nil {
			continue
		}
		switch _, controlErr := runSeedProcess(control, seed); {
		case controlErr != nil:
			t.Errorf("seed %d fails without the bug: %v", seed, controlErr)
		case strings.Contains(err.Error(), violationMarker):
			t.Logf("%s: found by seed %d: %.400v", bug.name, seed, err)
			return true
		default:
			t.Logf("seed %d fails, but violates no invariant: %.400v", seed, err)
		}
	}
	return false
}
