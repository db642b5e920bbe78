package replicaset

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type kindedReplica Member

func (r kindedReplica) Membership() Member { return Member(r) }

// The removal of a full replica must leave content that outlasts one more failure, whatever the kinds and the states of the others.
func TestKeepsContentLeavesTwoSourcesOfContent(t *testing.T) {
	for bits := range 1 << 8 {
		for _, stripe := range []StripeState{StripeUnreadable, StripeDegraded, StripeComplete} {
			set := Set[kindedReplica]{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Replaces: 1}}
			isIntact := func(index int) bool { return bits>>(4+index)&1 == 1 }
			fullCount, indexCount := 0, 0
			for index := range set {
				if set[index].IsIndex = bits>>index&1 == 1; index > 0 && isIntact(index) && set[index].IsIndex {
					indexCount++
				} else if index > 0 && isIntact(index) {
					fullCount++
				}
			}
			canComplete := set.CanCompleteMove(3, isIntact)
			switch isKept := set.KeepsContent(3, isIntact, stripe); {
			case !canComplete:
			case set[0].IsIndex || indexCount == 0 || stripe == StripeComplete:
				require.True(t, isKept, "%v, %08b, %v", set, bits, stripe)
			case isKept:
				require.False(t, set[3].IsIndex, "an index replica needs every shard")
				require.GreaterOrEqual(t, fullCount+int(stripe), Quorum, "%v, %08b, %v", set, bits, stripe)
			}
		}
	}
}

func TestTolerableFailuresNeverAddReplicasToShards(t *testing.T) {
	for counts, expected := range map[[2]int]int{{3, -1}: 2, {0, 4}: 4, {1, 4}: 4, {1, 0}: 0, {2, -3}: 1, {0, -3}: -1} {
		require.Equal(t, expected, CountTolerableFailures(counts[0], counts[1]), "%v", counts)
	}
}
