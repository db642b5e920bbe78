package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func appendBatches(c *Chain, process byte, batchCount int) *Position {
	for range batchCount {
		c.Append(c.GetPosition().GetLength(), 0, [16]byte{process})
	}
	return c.GetPosition()
}

func copyChain(t *testing.T, original *Chain) *Chain {
	var record Record
	require.NoError(t, record.UnmarshalVT(original.Encode()))
	copied := new(Chain)
	copied.Restore(&record)
	return copied
}

func TestRestoredChainNeverContainsWhatItLost(t *testing.T) {
	original := new(Chain)
	shared := appendBatches(original, 1, 10)
	restored := copyChain(t, original)
	lost := appendBatches(original, 1, 1)
	lostEra := appendBatches(original, 2, 5)
	require.Equal(t, AheadInEra, restored.Compare(lost))
	require.Equal(t, Ahead, restored.Compare(shared, lostEra))

	for _, batchCount := range []int{10, recentDigestCount} {
		own := appendBatches(restored, 3, batchCount)
		for _, c := range []*Chain{restored, copyChain(t, restored)} {
			require.Equal(t, Contained, c.Compare(nil, shared, own))
			require.Equal(t, Diverged, c.Compare(lost))
			require.Equal(t, Diverged, c.Compare(lostEra))
		}
	}
}

func TestDivergenceWithinAnEra(t *testing.T) {
	first := new(Chain)
	appendBatches(first, 1, 3)
	second := copyChain(t, first)
	first.Append(10, 0, [16]byte{1})
	second.Append(15, 0, [16]byte{1})
	appendBatches(second, 1, 100)
	require.Equal(t, Diverged, second.Compare(first.GetPosition()))
}

func TestOtherBootstrapIsForeign(t *testing.T) {
	first, second := new(Chain), new(Chain)
	position := appendBatches(first, 1, 3)
	require.Equal(t, Ahead, second.Compare(position))
	appendBatches(second, 2, 1)
	require.Equal(t, Foreign, second.Compare(position))
}

func TestErasAreBounded(t *testing.T) {
	c := new(Chain)
	oldest := appendBatches(c, 1, 1)
	for index := range 2 * maxEraCount {
		appendBatches(c, byte(index), 1)
	}
	require.Len(t, c.record.Eras, maxEraCount)
	require.Equal(t, Contained, copyChain(t, c).Compare(oldest))
}

func TestWitnessRepeatsAStoredPositionUntilItIsChecked(t *testing.T) {
	var w Witness
	first, second := &Position{Incarnation: 1, Length: 5}, &Position{Incarnation: 1, Length: 9}
	checked := w.ListPositions()
	w.AddStored(first)
	w.Advance(checked, second)
	require.Equal(t, []*Position{first, second}, w.ListPositions())
	require.Nil(t, w.GetNewest())
	w.Advance(w.ListPositions(), &Position{Incarnation: 1, Length: 7})
	require.Equal(t, []*Position{second}, w.ListPositions())
}

func TestRebuiltChain(t *testing.T) {
	original, other, rebuilt := new(Chain), new(Chain), new(Chain)
	position := appendBatches(original, 1, 3)
	rebuilt.Restore(&Record{Incarnation: position.Incarnation, RecoveryCount: 2, Predecessors: []uint64{position.Incarnation}})
	require.Equal(t, Contained, rebuilt.Compare(rebuilt.GetPosition()))
	require.Equal(t, Replaced, rebuilt.Compare(position))
	require.Equal(t, Foreign, rebuilt.Compare(appendBatches(other, 2, 1)))
	require.Equal(t, Ahead, original.Compare(rebuilt.GetPosition()))
	require.Equal(t, Foreign, other.Compare(rebuilt.GetPosition()))
}

func BenchmarkAppend(b *testing.B) {
	c := new(Chain)
	for slot := uint64(0); b.Loop(); slot++ {
		c.Append(slot, 0, [16]byte{1})
	}
}

func BenchmarkCompareAndGetPosition(b *testing.B) {
	c := new(Chain)
	position := appendBatches(c, 1, 1000)
	for b.Loop() {
		c.Compare(position)
		position = c.GetPosition()
	}
}
