package retention

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
)

const testKey = 70

// facts has one bit for each independent input of CanErase.
type facts uint32

const (
	dropped facts = 1 << iota
	deleted
	uncommitted
	firstVoterDenies
	secondVoterDenies
	thirdVoterDenies
	committed
	checkedByMove
	firstHolds
	secondHolds
	equalSuccessor
	compared
	savedContent
	pinned
	preserved
	factLimit
)

func (f facts) hasAll(required facts) bool { return f&required == required }

func (f facts) buildSet(fact facts) bitmap.Bitmap {
	if f.hasAll(fact) {
		return bitmap.New([]uint32{testKey})
	}
	return bitmap.New([]uint32{testKey + 1})
}

func (f facts) buildEvidence() Evidence {
	return Evidence{
		Keys: []uint32{testKey}, IsDropped: f.hasAll(dropped), Deleted: f.buildSet(deleted), Uncommitted: f.buildSet(uncommitted),
		Acknowledged: []bitmap.Bitmap{(^f).buildSet(firstVoterDenies), (^f).buildSet(secondVoterDenies), (^f).buildSet(thirdVoterDenies)},
		Retirement: Retirement{
			Committed: f.buildSet(committed), IsCheckedByMove: f.hasAll(checkedByMove), Held: []bitmap.Bitmap{f.buildSet(firstHolds), nil, f.buildSet(secondHolds)},
			HasEqualSuccessor: f.hasAll(equalSuccessor), Compared: f.buildSet(compared),
		},
		Replacement: Replacement{HasSavedContent: f.hasAll(savedContent), IsPinned: f.hasAll(pinned), IsPreserved: f.hasAll(preserved)},
	}
}

func TestCopyIsErasedOnlyWithACompleteProof(t *testing.T) {
	proofs := []facts{
		dropped, deleted,
		uncommitted | firstVoterDenies | secondVoterDenies | thirdVoterDenies,
		committed | checkedByMove | equalSuccessor, committed | checkedByMove | compared,
		committed | firstHolds | secondHolds | equalSuccessor, committed | firstHolds | secondHolds | compared,
		savedContent, pinned | preserved,
	}
	for f := range factLimit {
		require.Equal(t, slices.ContainsFunc(proofs, f.hasAll), CanErase(f.buildEvidence()), "facts %015b", f)
	}
}

func TestSilentVoterKeepsAnUncommittedCopy(t *testing.T) {
	evidence := (uncommitted | firstVoterDenies | secondVoterDenies).buildEvidence()
	evidence.Acknowledged = evidence.Acknowledged[:2]
	require.False(t, CanErase(evidence))
}

func TestEveryKeyNeedsItsOwnProof(t *testing.T) {
	evidence := deleted.buildEvidence()
	evidence.Keys = append(evidence.Keys, testKey+2)
	require.False(t, CanErase(evidence))
}

func TestStoreAndUnscannedRangesNeedTheirOwnProofs(t *testing.T) {
	for bits := range 8 {
		first, second, third := bits&1 != 0, bits&2 != 0, bits&4 != 0
		store := &Store{IsObsolete: first, AreTombstonesDurable: second, IsVolumeIDReused: third}
		require.Equal(t, first && second || third, CanErase(Evidence{IsDropped: true, Store: store}), "%+v", store)
		require.False(t, CanErase(Evidence{Keys: []uint32{testKey}, Store: store}), "%+v", store)
		require.Equal(t, first && second, CanErase(Evidence{Unscanned: &Unscanned{HasAllLiveFiles: first, AreCommitsFinal: second}}))
	}
}

// visitEncodings calls visit with each combination of the facts about a stripe of 3 shards, and whether they are a complete proof.
func visitEncodings(visit func(encoding Encoding, isComplete bool)) {
	completeProofs := []Encoding{
		{IsVolumeSynced: true},
		{IsVolumeSynced: true, ShardCount: 3, IntactShardCount: 3},
		{IsVolumeSynced: true, ShardCount: 3, IntactShardCount: 3, HasIndexReplica: true},
	}
	for bits := range 8 {
		encoding := Encoding{IsVolumeSynced: bits&1 != 0, HasIndexReplica: bits&2 != 0, ShardCount: 3 * (bits >> 2)}
		for ; encoding.IntactShardCount <= encoding.ShardCount; encoding.IntactShardCount++ {
			visit(encoding, slices.Contains(completeProofs, encoding))
		}
	}
}

func TestFullReplicaOfAnEncodedVolumeAlsoNeedsEveryShard(t *testing.T) {
	otherProofs := []facts{
		dropped, deleted, uncommitted | firstVoterDenies | secondVoterDenies | thirdVoterDenies, savedContent, pinned | preserved,
	}
	for f := range factLimit {
		evidence := f.buildEvidence()
		isErasableWithoutStripe := CanErase(evidence)
		visitEncodings(func(encoding Encoding, isComplete bool) {
			evidence.Retirement.Encoding = &encoding
			if expected := slices.ContainsFunc(otherProofs, f.hasAll) || isErasableWithoutStripe && isComplete; CanErase(evidence) != expected {
				t.Fatalf("facts %015b and %+v: expected %t", f, encoding, expected)
			}
		})
	}
}

func TestShardIsErasedOnlyAfterADropOrASyncedRemoval(t *testing.T) {
	visitEncodings(func(encoding Encoding, isComplete bool) {
		for bits := range 4 {
			evidence := Evidence{IsDropped: bits&1 != 0, Shard: &Shard{IsRemoved: bits&2 != 0, Encoding: encoding}}
			require.Equal(t, evidence.IsDropped || evidence.Shard.IsRemoved && isComplete, CanErase(evidence), "dropped %t, %+v", evidence.IsDropped, evidence.Shard)
		}
	})
}
