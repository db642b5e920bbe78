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
