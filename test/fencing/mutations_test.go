package fencing

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
)

// mutations are deliberate bugs. A scripted test must catch each, and some seed must give its wrong answer.
var mutations = []struct {
	name, wrongAnswer string
	edits             []overlay.Edit
}{
	{"a superseded process takes a new id and keeps its replicas", deletedFileServed, []overlay.Edit{
		newEdit("volume/metaclient/registration.go", "Server: s.ServerID(), ", ""),
		newEdit("volume/metaclient/registration.go", "offer.WasGranted = state.wasGranted", ""),
		newEdit("volume/metaclient/registration.go", "r.grants = grants", `r.grants = grants
			if s.IsStarted() && s.ServerID() != response.Server {
				r.server.Store(response.Server); r.slot.Store(response.Registration); r.listingIndex = 0
				return
			}`),
	}},
	{"commits are not fenced", twoContents, []overlay.Edit{
		newEdit("meta/metadata/fencing.go", "case token < current:", "case false:"),
	}},
	{"an outdated disk trusts its held bits", twoContents, []overlay.Edit{
		newEdit("meta/metadata/transition_registration.go", "disk.DivergenceSlot = t.slot", ""),
	}},
	{"an outdated disk votes with an unproven copy", twoContents, []overlay.Edit{
		newEdit("volume/copystate/class.go", "switch class := t.Classify(key); {", "switch class := t.Classify(key); { case !class.IsDeleted && !volume.IsSealed: return true;"),
	}},
	{"a refused commit reports the state of its file", twoContents, []overlay.Edit{
		newEdit("meta/metaserver/commit.go", "isSuperseded && state != metadata.Deleted", "isSuperseded && state == metadata.NotSaved"),
	}},
	{"a restored replica votes again for a committed key", twoContents, []overlay.Edit{
		newEdit("volume/copystate/class.go", "&& !mayHaveVoted", "&& (true || mayHaveVoted)"),
	}},
}

// holderCheckEdit removes a second defense against two contents, which hides most effects of those bugs.
var holderCheckEdit = newEdit("meta/metaserver/commit.go", "fileState == metadata.Saved &&", "false &&")

func TestEditsMatchTheSource(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Chdir("../../internal")
			overlay.Write(t, append(slices.Clip(mutation.edits), holderCheckEdit))
		})
	}
}

// findScriptedFailure returns the first scripted test that fails, or "". It skips the test of the holder check.
func findScriptedFailure(binary string) (testName string) {
	result := runRepeatable(binary, 1, "-test.run=.", "-test.skip=TestSeeds|TestDuplicatedProcessDoesNotSaveASecondContent", "-test.failfast")
	return strings.TrimPrefix(regexp.MustCompile(`--- FAIL: \w+`).FindString(result.output), "--- FAIL: ")
}

// A seed or a scripted test counts only if it passes in a control, which differs from the mutant only by the bug.
func TestMutations(t *testing.T) {
	if !*isRepeatable {
		t.Skip("run with: make simulate-disk-mutations")
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			var controlEdits []overlay.Edit
			if mutation.wrongAnswer == twoContents {
				controlEdits = append(controlEdits, holderCheckEdit)
			}
			control, mutant := buildRepeatable(t, controlEdits...), buildRepeatable(t, slices.Concat(mutation.edits, controlEdits)...)
			isFound := false
			runSeeds(mutant, func(result seedResult) bool {
				isFound = strings.Contains(result.output, "wrong answer: "+mutation.wrongAnswer)
				if isFound {
					t.Logf("seed %d: %s", result.seed, mutation.wrongAnswer)
					assert.NoError(t, runRepeatable(control, result.seed).err, "seed %d also fails without this bug", result.seed)
				}
				return !isFound
			})
			assert.True(t, isFound, "no seed found this bug")
			testName := findScriptedFailure(mutant)
			require.NotEmpty(t, testName, "no scripted test found this bug")
			t.Log("scripted:", testName)
			assert.NoError(t, runRepeatable(control, 1, "-test.run=^"+testName+"$").err, "%s also fails without this bug", testName)
		})
	}
}
