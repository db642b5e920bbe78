package bytepool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSliceReturnsToItsClass(t *testing.T) {
	for _, length := range []int{0, 1, 2048, 2049, 4096, 5120, 5121, MaxLength} {
		slice := Get(length)
		require.Len(t, *slice, length)
		require.LessOrEqual(t, cap(*slice), 2*length+2*slack)
		require.Equal(t, findClass(length), findClass(cap(*slice)))
		Put(slice)
	}
}
