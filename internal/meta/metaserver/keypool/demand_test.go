package keypool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdlePoolHoldsASmallShareOfTheFreeSpace(t *testing.T) {
	d := newDemand()
	d.fileSize = 2e6
	for freeBytes, expectedCount := range map[uint64]int{0: minHeldCount, 10e9: 250, 240e9: idleHeldCount} {
		d.freeBytes = freeBytes
		require.Equal(t, expectedCount, d.getTargetCount(), "%d bytes free", freeBytes)
	}
}
