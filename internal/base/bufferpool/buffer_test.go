package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLengthGetsTheSmallestClassThatFits(t *testing.T) {
	require.Zero(t, findClass(0))
	require.Equal(t, MaxLength, getCapacity(classCount-1))
	for class := range classCount {
		require.Equal(t, class, findClass(getCapacity(class)))
		require.Equal(t, class+1, findClass(getCapacity(class)+1))
	}
}

func TestBudgetCountsTheCapacityUntilRelease(t *testing.T) {
	budget := NewBudget(1 << 20)
	for _, length := range []int{0, 5000, SegmentSize, 4 << 20} {
		b := budget.Get(length)
		require.Len(t, b.Bytes, length)
		require.EqualValues(t, cap(b.Bytes), budget.GetUsedBytes())
		b.Release()
		Get(length).Release()
		require.Zero(t, budget.GetUsedBytes())
	}
}

func TestSecondReleasePanics(t *testing.T) {
	b := Get(100)
	b.Release()
	require.Panics(t, b.Release)
}
