package indexnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

func TestOnlyAnAgreeingMajorityProvesDivergence(t *testing.T) {
	own := []*indexrpc.DigestSample{{Sequence: 256, Digest: 1}}
	choices := [][]*indexrpc.DigestSample{own, {{Sequence: 512, Digest: 2}}, {{Sequence: 256, Digest: 2}}, {{Sequence: 256, Digest: 3}}}
	for combination := range 1 << 8 {
		var peers []peer
		var counts [4]int
		for index := range 4 {
			choice := combination >> (2 * index) & 3
			counts[choice]++
			peers = append(peers, peer{status: &indexrpc.NodeStatus{DigestSamples: choices[choice]}})
		}
		require.Equal(t, counts[2] >= 3 || counts[3] >= 3, findDivergence(own, peers, 5) == 256, counts)
	}
}
