package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// newZonedOverview has a node for each letter, which is its zone. A node of "-" has none.
func newZonedOverview(metadataZones, indexZones, serverZones string) *Overview {
	o := &Overview{Address: "m0", Storage: Storage{new(protocol.ClusterStatus)}}
	formatZone := func(letter rune) string { return strings.Trim(string(letter), "-") }
	for index, zone := range metadataZones {
		o.Metadata = append(o.Metadata, MetadataNode{MemberStatus: replog.MemberStatus{Address: fmt.Sprint("m", index)}, Report: &NodeReport{Zone: formatZone(zone)}})
	}
	for index, zone := range indexZones {
		o.Index = append(o.Index, IndexNode{Address: fmt.Sprint("i", index), Zone: formatZone(zone), status: new(indexrpc.NodeStatus)})
	}
	for index, zone := range serverZones {
		o.Storage.Servers = append(o.Storage.Servers, &protocol.ServerStatus{
			Location: &protocol.Location{Address: fmt.Sprint("v", index), Zone: formatZone(zone)}, Reachable: true, Disks: []*protocol.DiskDetail{{CapacityBytes: 100, FreeBytes: 50}},
		})
	}
	o.assess([]error{nil})
	return o
}

func TestZoneWarnings(t *testing.T) {
	for _, testCase := range []struct{ metadataZones, indexZones, serverZones, expected string }{
		{"---", "", "---", `^$`},
		{"aaa", "aaa", "aaa", `^$`},
		{"abcab", "abc", "abc", `^$`},
		{"aaabc", "", "abc", `^Zone a has 3 of the 5 metadata nodes`},
		{"abc", "bbc", "abc", `^Zone b has 2 of the 3 index nodes`},
		{"abc", "ab-", "abc", `^Nodes of the index without a zone.*: i2$`},
		{"abc", "", "abab", `^The volume servers are in only the zones \[a b\]`},
		{"abc", "", "abcabcabcabcabcA", `^Zones with under a quarter.*: A$`},
		{"abc", "", "abc-", `^Volume servers without a zone.*: v3$`},
	} {
		o := newZonedOverview(testCase.metadataZones, testCase.indexZones, testCase.serverZones)
		require.Regexp(t, testCase.expected, strings.Join(o.Warnings, "\n"))
		require.Empty(t, o.Problems)
	}
}

func TestStopMustLeaveEachQuorum(t *testing.T) {
	zone := &protocol.ServerSelector{Zone: "a"}
	addresses, err := newZonedOverview("abcab", "abc", "abc").CheckQuorumsWithout(zone)
	require.NoError(t, err)
	require.Equal(t, []string{"m0", "m3", "i0"}, addresses)
	for expected, o := range map[string]*Overview{
		"only 2 of the 5 metadata nodes": newZonedOverview("abca-", "", "abc"),
		"only 1 of the 3 index nodes":    newZonedOverview("abc", "aab", "abc"),
		"Volume servers without a zone":  newZonedOverview("abc", "", "---"),
	} {
		_, err := o.CheckQuorumsWithout(zone)
		require.ErrorContains(t, err, expected)
	}

	o := newZonedOverview("---", "---", "---")
	o.Index[0].Cause = "unreachable"
	_, err = o.CheckQuorumsWithout(&protocol.ServerSelector{Server: "i1"})
	require.ErrorContains(t, err, "only 1 of the 3 index nodes")
	for _, address := range []string{"i0", "m1"} {
		addresses, err = o.CheckQuorumsWithout(&protocol.ServerSelector{Server: address})
		require.NoError(t, err)
		require.Equal(t, []string{address}, addresses)
	}
}
