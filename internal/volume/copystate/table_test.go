package copystate

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

const testKey = 1

var savedDigest, otherDigest = Digest{1}, Digest{2}

// listEvents returns every event about testKey that table can get.
func listEvents(table *Table) []Event {
	events := []Event{
		Deleted{[]uint32{testKey}}, Proved{testKey}, Acknowledged{testKey}, ComparisonFailed{testKey}, Replaced{testKey, savedDigest},
		Pinned{testKey, savedDigest[:]}, Pinned{testKey, slices.Concat(savedDigest[:], savedDigest[:])}, RepairFinished{}, FeedReset{},
	}
	for bits := range uint64(64) {
		buildSet := func(index int) bitmap.Bitmap { return bitmap.Bitmap{bits >> index & 1 << testKey} }
		events = append(events, Loaded{
			ResetCount: table.ResetCount() - bits>>5, Deleted: buildSet(0), Held: buildSet(1), CommittedEarlier: buildSet(2), Suspect: buildSet(3), Uncompared: buildSet(4),
		})
	}
	return events
}

func listSets(t *Table) []*bitmap.Bitmap {
	return []*bitmap.Bitmap{&t.unproven, &t.deleted, &t.verified, &t.acknowledged, &t.committedEarlier, &t.uncompared}
}

func encodeTable(t *Table) string {
	encoded := fmt.Sprint(t.phase, t.isDiverged, t.pinned, t.replacements)
	for _, set := range listSets(t) {
		encoded += fmt.Sprint(set.Count())
	}
	return encoded
}

// visitTransitions calls check for each event in each reachable state, and fails unless it returns true.
func visitTransitions(t *testing.T, check func(before *Table, event Event, after *Table) bool) {
	queue, isQueued := []Table{NewTable(false), NewTable(true)}, map[string]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, event := range listEvents(&queue[0]) {
			after := queue[0]
			after.pinned, after.replacements = maps.Clone(after.pinned), maps.Clone(after.replacements)
			for _, set := range listSets(&after) {
				*set = slices.Clone(*set)
			}
			if after.Apply(event); !check(&queue[0], event, &after) {
				t.Fatalf("%T%+[1]v leads from %+v to %+v", event, queue[0], after)
			}
			if encoded := encodeTable(&after); !isQueued[encoded] {
				isQueued[encoded], queue = true, append(queue, after)
			}
		}
	}
	t.Logf("%d states", len(isQueued))
}

func TestNoEventUndoesAFact(t *testing.T) {
	visitTransitions(t, func(before *Table, _ Event, after *Table) bool {
		earlier, later := before.Classify(testKey), after.Classify(testKey)
		return (!earlier.IsDeleted || later.IsDeleted) && (!earlier.IsSeenSaved || later.IsSeenSaved) &&
			(earlier.Proof != Verified || later.Proof == Verified) &&
			(before.Phase() == Unloaded || after.Phase() != Unloaded) && (before.IsDiverged() || !after.IsDiverged())
	})
}

func TestOnlyAProofOrATrustedHeldBitVerifiesACopy(t *testing.T) {
	visitTransitions(t, func(before *Table, event Event, after *Table) bool {
		proof := before.Classify(testKey).Proof
		isExpected := proof == Verified
		switch event := event.(type) {
		case Proved:
			isExpected = true
		case Loaded:
			isDoubted := unite(unite(event.Suspect, event.Uncompared), unite(before.uncompared, before.unproven)).Contains(testKey)
			isExpected = isExpected || proof == Unverified && event.Held.Contains(testKey) && !isDoubted
		}
		return isExpected == (after.Classify(testKey).Proof == Verified)
	})
}

func TestDivergenceLastsUntilEachHeldKeyIsDecided(t *testing.T) {
	visitTransitions(t, func(before *Table, event Event, after *Table) bool {
		load, _ := event.(Loaded)
		proof, class := before.Classify(testKey).Proof, after.Classify(testKey)
		if proof == Distrusted || proof == Undetermined && load.Held.Contains(testKey) {
			return class.Proof == Distrusted || class.Proof == Verified || class.IsDeleted
		}
		return true
	})
}

func TestContentIsServedOnlyWithCurrentStatesAndAProof(t *testing.T) {
	visitTransitions(t, func(before *Table, event Event, after *Table) bool {
		load, isLoad := event.(Loaded)
		_, isReset := event.(FeedReset)
		isCurrent := before.Phase() == Current && !isReset || isLoad && load.ResetCount == before.ResetCount()
		pinned, isVerified := after.Pins()[testKey], after.Classify(testKey).Proof == Verified
		isServed := isCurrent && (isVerified || len(pinned) == DigestSize)
		return after.HasSavedContent(testKey, savedDigest, false) == isServed &&
			after.HasSavedContent(testKey, savedDigest, true) == (isServed && pinned != nil) &&
			after.HasSavedContent(testKey, otherDigest, false) == (isServed && pinned == nil && after.replacements == nil)
	})
}

func TestNoUploadCanSaveASecondContent(t *testing.T) {
	restarted := Volume{TakesCommits: true, KeyFloor: testKey + 1, HasFencedVotes: true}
	visitTransitions(t, func(_ *Table, _ Event, after *Table) bool {
		class := after.Classify(testKey)
		isUnused := after.Phase() != Unloaded && !after.committedEarlier.Contains(testKey) && class.Proof != Verified
		return after.CanClaim(testKey, restarted) == isUnused && !after.CanClaim(testKey, Volume{}) &&
			!after.CanClaim(testKey, Volume{TakesCommits: true, KeyFloor: testKey + 1}) &&
			after.CanVote(testKey, restarted) == (!class.IsDeleted && class.TrustsHeldBit()) &&
			after.CanVote(testKey, Volume{IsSealed: true}) == (!class.IsDeleted && class.Proof == Verified)
	})
}

func TestEventsOfRequestsDoNotAllocate(t *testing.T) {
	table, key := NewTable(false), uint32(1000)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		key--
		table.Apply(Acknowledged{key})
		table.Apply(Proved{key})
	}))
}
