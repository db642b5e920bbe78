package bufferpool

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFirstSegmentsGrowOnlyWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size = 1 << 20, 60 << 10
		budget := NewBudget(limit)
		contents := make([]*Content, 50)
		for index := range contents {
			contents[index] = budget.NewContent(size)
			defer contents[index].Release()
			require.NoError(t, contents[index].Fill(bytes.NewReader([]byte{0}), 1))
		}
		for _, content := range contents {
			if err := content.Fill(bytes.NewReader(make([]byte, size)), size); err != nil {
				require.ErrorIs(t, err, ErrExhausted)
			}
		}
		require.Less(t, budget.GetUsedBytes(), int64(limit+2*size))
	})
}
