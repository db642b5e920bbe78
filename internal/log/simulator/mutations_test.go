package simulator

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/overlay"
)

var mutationSeedCount = flag.Int("mutation-seeds", 0, "the most seeds for each bug of TestMutations; 0 skips the test")

// mutation is a deliberate bug: replacements in production files. The compiler
// reads it from an overlay, so the source tree does not change.
type mutation struct {
	name  string
	edits []edit
}

type edit struct {
	path                  string // relative to internal/log
	original, replacement string
}

var mutations = []mutation{
	{"Prepare ignores accepted values", []edit{{"consensus/leader.go",
		"l.found.merge(nil, entry)", "_ = entry"}}},
	{"Prepare takes the last value reported, not the highest ballot", []edit{{"consensus/leader.go",
		"l.found.merge(nil, entry)", "l.found.put(entry)"}}},
	{"Prepare proposes over chosen and truncated slots", []edit{{"consensus/leader.go",
		"l.start = max(l.start, reply.firstUnchosen)", ""}}},
	{"Accept is answered before the fsync", []edit{{"consensus/acceptor.go",
		"c.sendWhenDurable(from, accepted{", "c.send(from, accepted{"}}},
	{"Prepare is answered before the fsync", []edit{{"consensus/acceptor.go",
		"c.writes.isRequired = true\n\tc.sendWhenDurable(from, lane", "c.send(from, lane"}}},
	{"acceptor ignores its promise", []edit{{"consensus/acceptor.go",
		"if ballot.Compare(lane.promised) < 0 {", "if false {"}}},
	{"quorum is one vote short", []edit{{"consensus/leader.go",
		"l.inflight[chosenCount].voters.count() >= c.majority", "l.inflight[chosenCount].voters.count() >= c.majority-1"}}},
	{"vote for another ballot counts", []edit{{"consensus/leader.go",
		"l == nil || l.ballot != vote.ballot", "l == nil"}}},
	{"Commit ignores the accepted ballot", []edit{{"consensus/learner.go",
		" || entry.Ballot != lane.lastCommit.ballot", ""}}},
	{"Commit of a new ballot is ignored unless it covers more slots", []edit{{"consensus/learner.go",
		"announcement.ballot.Compare(last.ballot), ", ""}}},
	{"proxy skip needs no consent", []edit{{"consensus/proxy_skip.go",
		"proxySkip{request: request}", "proxySkip{request: request, consentFirst: first}"}}},
	{"proxy skip needs no majority", []edit{{"consensus/proxy_skip.go",
		" || skip.voters.count() < c.majority", ""}}},
	{"proxy skip is answered before the fsync", []edit{{"consensus/proxy_skip.go",
		"c.sendWhenDurable(from, skipVote(", "c.send(from, skipVote("}}},
	{"proxy skip uses the leader's own ballot", []edit{{"consensus/proxy_skip.go",
		"request.ballot.getPredecessor()", "request.ballot"}}},
	{"proxy skips slots that a takeover is recovering", []edit{{"consensus/proxy_skip.go",
		" || !lane.lastCommit.isOpen", ""}}},
	{"leader consents to skip its own batch", []edit{{"consensus/proxy_skip.go",
		"max(request.first, l.skipStart)", "request.first"}}},
	{"proxy commits after a prefix that it has fetched", []edit{{"consensus/proxy_skip.go",
		"skip.consentFirst <= lane.lastCommit.end", "skip.consentFirst <= lane.firstUnchosen"}}},
	{"skip vote of a replaced disk counts", []edit{{"consensus/recovery.go",
		"lane.proxySkips[index].voters.remove(node)", "_ = index"}}},
	{"window check is dropped", []edit{
		{"consensus/propose.go", "case slot > validatedIndex+c.window:", "case false:"},
		{"replog/proposer.go", "uint64(slot) > n.appliedIndex+n.config.Window", "slot == 0"}}},
	{"read round is one reply short", []edit{{"consensus/read.go",
		"round.repliers.count() >= c.majority", "round.repliers.count() >= c.majority-1"}}},
	{"read reply omits the barrier of a truncated log", []edit{{"consensus/read.go",
		"reply.barrier = c.truncated", ""}}},
	{"read round omits chosen batches that await their turn", []edit{{"consensus/read.go",
		"range c.unappliedOrdered", "range c.unappliedOrdered[:0]"}}},
	{"snapshot installation does not repeat later batches", []edit{{"consensus/learner.go",
		"lane.firstUndelivered = findSlotAbove(index, lane.owner, c.stride)",
		"lane.firstUndelivered = max(lane.firstUndelivered, findSlotAbove(index, lane.owner, c.stride))"}}},
	{"recovery copies no accepted values", []edit{{"consensus/recovery.go",
		"c.storeAccepted(lane, entry)", "_ = entry"}}},
	{"rolled-back disk votes", []edit{{"consensus/recovery.go",
		"case node == c.self:", "case node == c.self && c.phase != PhaseRecovering:\n\t\tcase node == c.self:"}}},
	{"vote of a replaced disk counts", []edit{{"consensus/recovery.go",
		"lane.leader.discardVotes(node)", ""}}},
	{"owner never rejoins after a revocation", []edit{{"consensus/takeover.go",
		"r.afterSlot, c.probes.fresh = c.frontier, 0", "r.afterSlot = noLimit"}}},
	{"owner rejoins before the revoker has finished", []edit{{"consensus/takeover.go",
		"r.afterSlot, c.probes.fresh = c.frontier, 0", ""}}},
	{"write-ahead log is not synced", []edit{{"wal/wal.go",
		"if err := w.file.Sync(); err != nil {", "if err := error(nil); err != nil {"}}},
	{"snapshot omits a grant, so a restart issues its keys again", []edit{{"../meta/metadata/transition_volume.go",
		"t.storeVolume(volume.ID, &volume)", "t.volumes.get(volume.ID).ordered.Store(&volume)"}}},
	{"history is compared by length only", []edit{{"history/chain.go",
		" && c.hasPrefix(position)", ""}}},
	{"history counts as lost before the node has caught up", []edit{{"replog/history_check.go",
		"max(round.HighestSlot, n.highestChosenSlot, n.appliedIndex)", "max(round.HighestSlot, n.appliedIndex)"}}},
	{"snapshot installation keeps batches for the history", []edit{{"replog/history.go",
		"n.unchained = nil", ""}}},
}

func TestEditsMatchTheSource(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.edits) })
	}
}

// TestMutations shows that the checks can fail: the simulator or a scripted test
// must catch each deliberate bug.
func TestMutations(t *testing.T) {
	if *mutationSeedCount == 0 {
		t.Skip("run with: make simulate-mutations")
	}
	failedSeed := regexp.MustCompile(`seed (\d+): at \S+: ([a-z ]+)`)
	failedTest := regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			overlay := writeOverlay(t, m.edits)
			var catchers []string
			output := runTests(t, overlay, ".", "-run", "TestSeeds", "-seeds", strconv.Itoa(*mutationSeedCount))
			if match := failedSeed.FindStringSubmatch(output); match != nil {
				catchers = append(catchers, "seed "+match[1]+" ("+match[2]+")")
			}
			output = runTests(t, overlay, ".", "../consensus", "-skip", "TestSeed")
			for _, match := range failedTest.FindAllStringSubmatch(output, 3) {
				catchers = append(catchers, match[1])
			}
			require.NotEmpty(t, catchers, "no check caught this bug")
			t.Log("caught by", strings.Join(catchers, ", "))
		})
	}
}

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(t *testing.T, edits []edit) string {
	var converted []overlay.Edit
	for _, e := range edits {
		converted = append(converted, overlay.Edit{Path: filepath.Join("..", e.path), Original: e.original, Replacement: e.replacement})
	}
	return overlay.Write(t, converted)
}

func runTests(t *testing.T, overlay string, arguments ...string) string {
	// The tests are meant to fail, so only the output matters.
	output, _ := exec.Command("go", append([]string{"test", "-vet=off", "-timeout=0", "-overlay", overlay}, arguments...)...).CombinedOutput()
	require.NotContains(t, string(output), "[build failed]", "%s", output)
	return string(output)
}
