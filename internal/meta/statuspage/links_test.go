package statuspage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestStopMustLeaveAConnectedMajority(t *testing.T) {
	o := newZonedOverview("-----", "-----", "---")
	for index := range 5 {
		o.Metadata[index].Index, o.Index[index].status.NodeIndex = index, uint32(index)
	}
	for index := 1; index <= 2; index++ {
		o.Metadata[index].Report.SilentPeers, o.Index[index].status.SilentPeers = []int{3, 4}, []uint32{3, 4}
	}
	for address, role := range map[string]string{"m0": "metadata", "i0": "index"} {
		_, err := o.CheckQuorumsWithout(&protocol.ServerSelector{Server: address})
		require.ErrorContains(t, err, "only 0 of the 5 "+role+" nodes would reach a majority")
	}
	_, err := o.CheckQuorumsWithout(&protocol.ServerSelector{Server: "m1"})
	require.NoError(t, err)
	o.assess([]error{nil})
	require.Contains(t, o.Warnings, "Nodes of the metadata that get no answer from ready peers: m1, m2")
}

func TestStopMustLeaveEachGatewayAnIndexNode(t *testing.T) {
	o := newZonedOverview("abc", "abc", "abc")
	gateway := clientlinks.Client{ProcessID: 1, Description: "gateway g0", Zone: "a", ReachedIndexNodes: []string{"i0"}}
	for _, node := range o.Metadata {
		node.Report.Clients = []clientlinks.Client{gateway}
	}
	_, err := o.CheckQuorumsWithout(&protocol.ServerSelector{Server: "i0"})
	require.ErrorContains(t, err, "the gateway g0 reaches the index node i0, and none of the remaining ones")
	for _, selector := range []*protocol.ServerSelector{{Server: "i1"}, {Server: "m0"}, {Zone: "a"}, {Zone: "b"}} {
		_, err := o.CheckQuorumsWithout(selector)
		require.NoError(t, err, selector)
	}
}

func TestMetadataNodesOfAnEarlierReleaseRefuseNoStop(t *testing.T) {
	o := newZonedOverview("---", "", "---")
	o.Metadata[0].Report.Clients = []clientlinks.Client{{ProcessID: 1}}
	_, err := o.CheckQuorumsWithout(&protocol.ServerSelector{Server: "m0"})
	require.NoError(t, err)
}

func TestCutBetweenVolumeServersIsAProblem(t *testing.T) {
	o := newZonedOverview("---", "", "---")
	o.Storage.Servers[0].SilentPeers = []string{"v1"}
	o.assess([]error{nil})
	require.Equal(t, []string{"Volume servers that get no answer from running peers: v0 (from v1)"}, o.Problems)
	o.Storage.Servers[1].IsIsolated = true
	o.assess([]error{nil})
	require.Equal(t, []string{"Volume servers that are cut off from others, and get no uploads: v1"}, o.Problems)
}
