package keypool

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func TestSpreadCandidates(t *testing.T) {
	for name, testCase := range map[string]struct {
		copysets     [][]uint32
		desiredCount int
		expected     []uint32
	}{
		"distinct hosts come first":              {[][]uint32{{1, 2, 3}, {11, 12, 13}, {4, 5, 6}}, 2, []uint32{1, 3, 2}},
		"a shared host gets no more than needed": {[][]uint32{{1, 11, 21}, {31, 41, 51}, {61, 71, 81}}, 2, []uint32{1, 2}},
		"disks are distinct":                     {[][]uint32{{1, 2, 3}, {1, 4, 5}, {11, 12, 13}}, 2, []uint32{1, 3}},
		"no disk gets a double load":             {[][]uint32{{1, 2, 3}, {1, 2, 3}, {4, 5, 6}, {7, 8, 9}}, 100, []uint32{1, 3, 4}},
		"unless that uses more disks": {
			[][]uint32{{1, 2, 3}, {4, 1, 2}, {3, 4, 1}, {2, 3, 4}}, 100, []uint32{1, 2, 3, 4},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := metadatatest.New(t)
			for server := 1; server <= 81; server++ {
				cluster.AddServer("", fmt.Sprint("host", server%10), 1<<40)
			}
			var candidates []candidate
			for _, servers := range testCase.copysets {
				status, _ := cluster.GetVolumeStatus(cluster.CreateVolume(1<<20, servers...))
				candidates = append(candidates, candidate{VolumeStatus: status})
			}
			activeCount := spreadCandidates(cluster.State, candidates, testCase.desiredCount)
			var active []uint32
			for _, c := range candidates[:activeCount] {
				active = append(active, c.ID)
			}
			require.Equal(t, testCase.expected, active)
		})
	}
}
