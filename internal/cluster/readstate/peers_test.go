package readstate

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

func TestEveryCombinationOfThreeReplicas(t *testing.T) {
	const factCount = 7
	decode := func(mask int) ReplicaKey {
		isSet := func(bit int) bool { return mask>>bit&1 != 0 }
		return ReplicaKey{isSet(0), isSet(1), isSet(2), isSet(3), isSet(4), isSet(5), isSet(6)}
	}
	for mask := range 1 << (3 * factCount) {
		keys := [...]ReplicaKey{decode(mask), decode(mask >> factCount), decode(mask >> (2 * factCount))}
		var lacksProof, isDeleted, isInDoubt, isVerified bool
		for _, key := range keys {
			lacksProof = lacksProof || !key.IsInSet || !key.IsSettled || !key.HasAllTombstones
			isDeleted, isVerified = isDeleted || key.IsDeleted, isVerified || key.IsVerified
			isInDoubt = isInDoubt || key.HasDeleteIntent || key.IsDisputed
		}
		answer := DecideFromPeers([]Report{keys[0].Report(), keys[1].Report(), keys[2].Report()})
		if (answer == Found) != (!lacksProof && !isDeleted && !isInDoubt && isVerified) || (answer == NotFound) != (!lacksProof && isDeleted) {
			t.Fatalf("the answer is %d for %+v", answer, keys)
		}
	}
	require.Equal(t, RefuseWithoutLog, DecideFromPeers(nil))
	require.Equal(t, RefuseWithoutLog, DecideFromPeers([]Report{ReportVerified, ReportVerified + 1}), "a report of a later release")
}

// The model has one file, and sets of two among four addresses, so that a change may keep one replica or none.
const (
	addressCount   = 4
	maxChangeCount = 3
	maxLogLength   = 10
)

// logState is the metadata after a slot. Its sets are masks of addresses.
type logState struct {
	set, former, changeSlot uint8
	// finalSlot is the first slot that is one window past changeSlot, or 0.
	finalSlot uint8
	// restarted has the addresses whose first token is superseded.
	restarted uint8
	isDeleted bool
}

// world is a state of the model. A process may have applied any prefix of the log from its minCursor on.
type world struct {
	log        [maxLogLength]logState
	lastSlot   uint8
	minCursors [addressCount]uint8
	// minValidated is the oldest state against which a delete can still be validated, by the window rule.
	minValidated, changeCount uint8
	// coordinator and intent are masks with at most one address. The coordinator has its first token.
	coordinator, intent uint8
}

// omittedRule is a part of the protocol that the model leaves out.
type omittedRule string

func listAddresses(mask uint8) (addresses []string) {
	for index := range addressCount {
		if mask>>index&1 != 0 {
			addresses = append(addresses, strconv.Itoa(index))
		}
	}
	return addresses
}

func (w world) appendState(change func(*logState)) world {
	w.lastSlot++
	w.log[w.lastSlot] = w.log[w.lastSlot-1]
	change(&w.log[w.lastSlot])
	return w
}

func (w world) passWindow() world {
	w.minValidated = w.lastSlot
	return w.appendState(func(state *logState) {
		if state.finalSlot == 0 {
			state.finalSlot = w.lastSlot + 1
		}
	})
}

func (w world) listSuccessors(omitted omittedRule) (successors []world) {
	last := w.log[w.lastSlot]
	if w.lastSlot+2 >= maxLogLength {
		return nil
	}
	if last.finalSlot == 0 && last.former != 0 {
		successors = append(successors, w.passWindow())
	}
	for set := uint8(0); set < 1<<addressCount && w.changeCount < maxChangeCount; set++ {
		if bits.OnesCount8(set) == 2 && set != last.set {
			next := w.appendState(func(state *logState) {
				if slices.Equal(replicaset.RecordChange(listAddresses(last.former), listAddresses(last.set)), listAddresses(last.set)) || omitted == "oldest former set" {
					state.former = last.set
				}
				state.set, state.changeSlot, state.finalSlot = set, w.lastSlot+1, 0
			})
			next.changeCount++
			successors = append(successors, next)
		}
	}
	for index := range addressCount {
		successors = append(successors, w.listStepsOf(index, omitted)...)
	}
	return successors
}

// listStepsOf returns the successors in which the process at an address acts.
func (w world) listStepsOf(index int, omitted omittedRule) (successors []world) {
	last, mask, address := w.log[w.lastSlot], uint8(1)<<index, strconv.Itoa(index)
	finalSlot := uint64(last.finalSlot)
	if omitted == "window" {
		finalSlot = uint64(last.changeSlot)
	} else if finalSlot == 0 {
		finalSlot = math.MaxUint64
	}
	if replicaset.CanSettle(listAddresses(last.former), finalSlot, address, uint64(w.lastSlot)) || omitted == "former heartbeat" && last.former != 0 && last.finalSlot != 0 {
		next := w.appendState(func(state *logState) { state.former = 0 })
		next.minCursors[index] = w.lastSlot
		successors = append(successors, next)
	}
	if w.coordinator == 0 {
		next := w
		if next.coordinator = mask; omitted != "intent" {
			next.intent = mask
		}
		return append(successors, next)
	}
	if w.coordinator != mask {
		return successors
	}
	if last.restarted == 0 {
		next := w.appendState(func(state *logState) { state.restarted = mask }).passWindow()
		next.intent, next.minCursors[index] = 0, next.lastSlot
		successors = append(successors, next)
	}
	mayCommit := slices.ContainsFunc(w.log[w.minValidated:w.lastSlot+1], func(state logState) bool {
		return (state.set&mask != 0 || omitted == "current replica") && (state.restarted == 0 || omitted == "token") &&
			(replicaset.CanCoordinateDelete(listAddresses(state.former), address) || omitted == "former coordinator")
	})
	if mayCommit && !last.isDeleted {
		successors = append(successors, w.appendState(func(state *logState) { state.isDeleted = true }))
	}
	return successors
}

// canServe reports whether the replicas of any set can find the file to be live.
func (w world) canServe() bool {
	return slices.ContainsFunc(w.log[:w.lastSlot+1], func(read logState) bool {
		var reports []Report
		for index := range addressCount {
			if read.set>>index&1 == 0 {
				continue
			}
			best := ReportOtherSet
			for _, view := range w.log[w.minCursors[index] : w.lastSlot+1] {
				best = max(best, ReplicaKey{
					IsInSet: view.changeSlot == read.changeSlot, IsSettled: view.former == 0, HasAllTombstones: true,
					HasDeleteIntent: w.intent>>index&1 != 0, IsDeleted: view.isDeleted, IsVerified: true,
				}.Report())
			}
			reports = append(reports, best)
		}
		return DecideFromPeers(reports) == Found
	})
}

// findServedDelete visits every state of the model.
func findServedDelete(omitted omittedRule) (violation *world, stateCount int) {
	initial := world{log: [maxLogLength]logState{{set: 0b11}}}
	visited, pending := map[world]bool{initial: true}, []world{initial}
	for ; len(pending) > 0; pending = pending[1:] {
		if w := pending[0]; w.log[w.lastSlot].isDeleted && w.canServe() {
			return &w, len(visited)
		}
		for _, next := range pending[0].listSuccessors(omitted) {
			if !visited[next] {
				visited[next], pending = true, append(pending, next)
			}
		}
	}
	return nil, len(visited)
}

func TestNoSetServesACommittedDelete(t *testing.T) {
	violation, stateCount := findServedDelete("")
	require.Nil(t, violation)
	t.Logf("%d states", stateCount)
}

func TestEachRuleOfPeerReadsIsNeeded(t *testing.T) {
	for _, omitted := range []omittedRule{"intent", "token", "current replica", "former coordinator", "former heartbeat", "oldest former set", "window"} {
		violation, _ := findServedDelete(omitted)
		require.NotNil(t, violation, omitted)
	}
}

func TestHasSupersededReplica(t *testing.T) {
	require.False(t, HasSupersededReplica([][]uint64{{7, 0}, {3, 9}}), "a replica may know an earlier token of another")
	require.True(t, HasSupersededReplica([][]uint64{{3, 9}, {7, 9}}))
	require.False(t, HasSupersededReplica([][]uint64{nil, {7, 9}}), "release 0.4.0 sends no tokens")
}
