package fencing

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/test/overlay"
)

// mutations are deliberate bugs. A scripted test must catch each, and some seed must give its wrong answer.
var mutations = []struct {
	name, wrongAnswer string
	edits             []overlay.Edit
}{
	{"a superseded process takes a new id and keeps its replicas", deletedFileServed, []overlay.Edit{
		newEdit("session/registration.go", "Server: s.ServerID(), ", ""),
		newEdit("session/registration.go", "offer.WasGranted = state.wasGranted", ""),
		newEdit("session/registration.go", "case s.ServerID() != 0 && response.Server != s.ServerID():", "case false:"),
		newEdit("session/registration.go", "r.grants = grants", `r.grants = grants
			if s.IsStarted() && s.ServerID() != response.Server {
				r.server.Store(response.Server); r.slot.Store(response.Registration); r.listingIndex = 0
				return
			}`),
	}},
	{"commits are not fenced", twoContents, []overlay.Edit{
		newEdit("metadata/fencing.go", "case token < current:", "case false:"),
	}},
	{"an outdated disk trusts its held bits", twoContents, []overlay.Edit{
		newEdit("metadata/transition_registration.go", "disk.DivergenceSlot = t.slot", ""),
	}},
	{"an outdated disk votes with an unproven copy", twoContents, []overlay.Edit{
		newEdit("replica/vote.go", "case !r.isDiverged || r.verified.Contains(key):", "case true:"),
	}},
	{"a refused commit reports the state of its file", twoContents, []overlay.Edit{
		newEdit("metaserver/commit.go", "isSuperseded && state != metadata.Deleted", "isSuperseded && state == metadata.NotSaved"),
	}},
	{"a restored replica votes again for a committed key", twoContents, []overlay.Edit{
		newEdit("replica/vote.go", "r.verified.Contains(key) || key < keyFloor", "false && key < keyFloor"),
	}},
}

// holderCheckEdit removes a second defense against two contents, which would hide most effects of these bugs.
var holderCheckEdit = newEdit("metaserver/commit.go", "fileState == metadata.Saved &&", "false &&")

func TestMutations(t *testing.T) {
	if !*isRepeatable {
		t.Skip("run with: make simulate-disk-mutations")
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			binary, isFound := buildRepeatable(t, append(mutation.edits, holderCheckEdit)...), false
			runSeeds(binary, func(result seedResult) bool {
				isFound = strings.Contains(result.output, "wrong answer: "+mutation.wrongAnswer)
				if isFound {
					t.Logf("seed %d: %s", result.seed, mutation.wrongAnswer)
				}
				return !isFound
			})
			assert.True(t, isFound, "no seed found this bug")
			scripted := runRepeatable(binary, 1, "-test.run=.", "-test.skip=TestSeeds", "-test.failfast")
			failure := regexp.MustCompile(`--- FAIL: \w+`).FindString(scripted.output)
			assert.NotEmpty(t, failure, "no scripted test found this bug")
			t.Log("scripted:", strings.TrimPrefix(failure, "--- FAIL: "))
		})
	}
}
