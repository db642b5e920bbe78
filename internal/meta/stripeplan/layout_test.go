package stripeplan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
)

// listServers distributes serverCount servers over the domains of each level. A count of 0 leaves that level unnamed.
func listServers(serverCount, zoneCount, rackCount, hostCount int) (servers []replicaset.Domains) {
	topology := replicaset.Topology{}
	for id := range serverCount {
		var names replicaset.DomainNames
		for level, count := range []int{zoneCount, rackCount, hostCount} {
			if count > 0 {
				names[level] = fmt.Sprint(id % count)
			}
		}
		servers = append(servers, topology.AddServer(uint32(id+1), names))
	}
	return servers
}

func TestCodeFollowsTheTopology(t *testing.T) {
	for counts, expected := range map[[4]int]codec.Code{
		{18, 0, 6, 18}: {DataCount: 10, ParityCount: 4},
		{18, 0, 6, 1}:  {DataCount: 10, ParityCount: 4},
		{18, 3, 6, 18}: {DataCount: 9, ParityCount: 6},
		{12, 0, 3, 12}: {DataCount: 5, ParityCount: 4},
		{10, 1, 1, 10}: {DataCount: 6, ParityCount: 3},
		{7, 0, 0, 0}:   {DataCount: 4, ParityCount: 2},
		{6, 0, 0, 0}:   {},
		{18, 0, 0, 6}:  {},
		{60, 2, 6, 60}: {},
	} {
		servers := listServers(counts[0], counts[1], counts[2], counts[3])
		topology := NewTopology(servers)
		require.Equal(t, expected, topology.Code, "servers, zones, racks and hosts: %v", counts)
		for absent := 0; topology.HasCode() && absent < len(servers); absent++ {
			var members []replicaset.Domains
			for index, server := range servers {
				if index != absent && topology.Admits(expected, server, members) {
					members = append(members, server)
				}
			}
			require.GreaterOrEqual(t, len(members), expected.ShardCount(), "%v without server %d", counts, absent)
		}
	}
}

func TestZonesEndTheCodeOfRacks(t *testing.T) {
	code := NewTopology(listServers(18, 0, 6, 18)).Code
	require.True(t, NewTopology(listServers(14, 0, 7, 14)).CanSpread(code))
	require.False(t, NewTopology(listServers(18, 3, 6, 18)).CanSpread(code))
}
