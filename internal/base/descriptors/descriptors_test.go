package descriptors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesFitTheLimit(t *testing.T) {
	for _, limit := range []int{64, 256, 1024, 4096, 65536, 1 << 20} {
		budget := ComputeBudget(limit)
		require.LessOrEqual(t, 3*budget.TransferCount+3*budget.ReserveCount+budget.CacheCount+fixedCount, limit)
	}
}
