package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExcludedIDsAreNotReserved(t *testing.T) {
	settings := (&ImportSettings{FirstReserved: 10, EndReserved: 30}).ExcludeVolumes([]uint32{5, 10, 21, 20, 29, 30}).ExcludeVolumes([]uint32{21, 22, 25})
	require.Equal(t, []uint32{10, 11, 20, 23, 25, 26, 29, 30}, settings.ExcludedBounds)
	require.EqualValues(t, 14, settings.CountReservedIDs())
	for id, expected := range map[uint32][2]uint32{9: {}, 10: {}, 11: {11, 20}, 19: {11, 20}, 20: {}, 22: {}, 23: {23, 25}, 28: {26, 29}, 29: {}, 30: {}} {
		first, end := settings.FindReservedRange(id)
		require.Equal(t, expected, [2]uint32{first, end}, id)
	}
	require.Nil(t, (*ImportSettings)(nil).ExcludeVolumes([]uint32{1}))
}
