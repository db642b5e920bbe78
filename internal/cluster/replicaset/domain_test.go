package replicaset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func addServers(names ...DomainNames) (servers []Domains) {
	topology := Topology{}
	for index := range names {
		servers = append(servers, topology.AddServer(uint32(index+1), names[index]))
	}
	return servers
}

func TestWidestLevelCountsOnlyNamedDomains(t *testing.T) {
	servers := addServers(DomainNames{RackLevel: "a", HostLevel: "1"}, DomainNames{RackLevel: "b", HostLevel: "2"}, DomainNames{HostLevel: "3"}, DomainNames{})
	for domainCount, expected := range map[int]string{2: "rack", 3: "host", 4: "server"} {
		require.Equal(t, expected, FindWidestLevel(slices.Values(servers), ZoneLevel, domainCount).String())
	}
}

func TestServerWithoutARackIsInTheDomainOfItsHost(t *testing.T) {
	servers := addServers(DomainNames{HostLevel: "a"}, DomainNames{HostLevel: "a"}, DomainNames{RackLevel: "a"})
	require.Equal(t, servers[0].Numbers[RackLevel], servers[1].Numbers[RackLevel])
	require.NotEqual(t, servers[0].Numbers[ServerLevel], servers[1].Numbers[ServerLevel])
	require.NotEqual(t, servers[0].Numbers[RackLevel], servers[2].Numbers[RackLevel], "a rack has the name of a host")
}
