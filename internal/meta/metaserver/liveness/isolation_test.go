package liveness

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// buildReports returns the arguments of findIsolatedServers for writable volumes on the given servers.
func buildReports(volumes [][3]uint32, isCut func(from, to uint32) bool) (map[uint32]*protocol.PeerReport, map[uint32]string) {
	reports, addresses, isCounted := map[uint32]*protocol.PeerReport{}, map[uint32]string{}, map[[2]uint32]bool{}
	for _, volume := range volumes {
		for _, server := range volume {
			if reports[server] == nil {
				reports[server], addresses[server] = new(protocol.PeerReport), fmt.Sprint(server)
			}
			for _, peer := range volume {
				if path := [2]uint32{server, peer}; peer != server && !isCounted[path] {
					isCounted[path] = true
					reports[server].PeerCount++
					if isCut(server, peer) {
						reports[server].SilentPeers = append(reports[server].SilentPeers, &protocol.SilentPeer{Server: peer, Address: fmt.Sprint(peer)})
					}
				}
			}
		}
	}
	maps.DeleteFunc(reports, func(_ uint32, report *protocol.PeerReport) bool { return len(report.SilentPeers) == 0 })
	return reports, addresses
}

func TestIsolatedServersAreTheSmallerSideOfACut(t *testing.T) {
	volumes := [][3]uint32{{1, 3, 5}, {2, 3, 6}, {4, 5, 7}, {1, 6, 8}}
	for name, test := range map[string]struct {
		isCut    func(from, to uint32) bool
		expected []uint32
	}{
		"no cut":        {func(_, _ uint32) bool { return false }, nil},
		"rack":          {func(from, to uint32) bool { return (from <= 2) != (to <= 2) }, []uint32{1, 2}},
		"inbound only":  {func(_, to uint32) bool { return to == 6 }, []uint32{6}},
		"outbound only": {func(from, _ uint32) bool { return from == 6 }, []uint32{6}},
		"one path":      {func(from, to uint32) bool { return from*to == 4*7 }, []uint32{4}},
		"every path":    {func(_, _ uint32) bool { return true }, nil},
	} {
		require.Equal(t, test.expected, slices.Sorted(maps.Keys(findIsolatedServers(buildReports(volumes, test.isCut)))), name)
	}
}

func TestSilenceOfAnUnreachableOrRelocatedServerIsolatesNone(t *testing.T) {
	reports, addresses := buildReports([][3]uint32{{1, 2, 3}, {2, 3, 4}}, func(_, to uint32) bool { return to == 1 })
	require.Len(t, findIsolatedServers(reports, addresses), 1)
	addresses[1] = "relocated"
	require.Empty(t, findIsolatedServers(reports, addresses))
	delete(addresses, 1)
	require.Empty(t, findIsolatedServers(reports, addresses))
}
