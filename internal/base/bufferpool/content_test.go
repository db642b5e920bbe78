package bufferpool

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContentHasTheBytesOfItsSource(t *testing.T) {
	for _, size := range []int{0, 1, initialCapacity, initialCapacity + 1, SegmentSize, SegmentSize + 1, 2 * SegmentSize} {
		for _, sizeHint := range []int64{-1, 0, int64(size / 2), int64(size), math.MaxInt64} {
			expected := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			budget := NewBudget(1 << 30)
			content := budget.NewContent(sizeHint)
			require.ErrorIs(t, content.Fill(iotest.HalfReader(bytes.NewReader(expected)), size+1), io.EOF)
			require.True(t, bytes.Equal(expected, bytes.Join(content.Segments(), nil)))
			actual, err := io.ReadAll(io.NewSectionReader(content, 0, int64(size)+1))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
			content.Release()
			require.Zero(t, budget.GetUsedBytes())
		}
	}
}

func TestMemoryFollowsTheBytesAndNotTheHint(t *testing.T) {
	budget := NewBudget(1 << 30)
	content := budget.NewContent(8 << 20)
	for size, maxUsedBytes := range []int64{1: 18 << 10, 20: 69 << 10, 300: 521 << 10} {
		if maxUsedBytes > 0 {
			require.NoError(t, content.Fill(rand.NewChaCha8([32]byte{}), size<<10))
			require.Less(t, budget.GetUsedBytes(), maxUsedBytes)
		}
	}
}

func TestFillWaitsForMemoryAndThenFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, source := NewBudget(1<<20), rand.NewChaCha8([32]byte{})
		content := budget.NewContent(-1)
		require.NoError(t, budget.Reserve(1<<20, ShareRequest))
		time.AfterFunc(100*time.Millisecond, func() { budget.Unreserve(1 << 20) })
		require.NoError(t, content.Fill(source, 2*SegmentSize))
		require.ErrorContains(t, content.Fill(source, 2<<20), "overloaded")
	})
}
