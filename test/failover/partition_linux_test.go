package failover

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

func TestIsolatedMinorityRefusesAndThenCatchesUp(t *testing.T) {
	network := cluster.NewNetwork(t)
	c := cluster.Start(t, cluster.Options{DistinctAddresses: true, VolumeSize: "1MiB"})
	run := faults.StartRun(t, c, workload.Config{})
	for minorityCount := 1; minorityCount <= 2; minorityCount++ {
		run.WaitForUploads(50)
		minority, majority := c.MetadataNodes[:minorityCount], c.MetadataNodes[minorityCount:]
		fault := run.BeginFault("partition", minority...)
		heal := network.Partition(minority, majority)
		stopRefusals := fault.RequireRefusals()
		for _, node := range minority {
			require.False(t, node.IsReady())
			require.Equal(t, http.StatusServiceUnavailable, getReply(t, node, "/dir/lookup?volumeId=1").Status)
		}
		time.Sleep(chooseSize(2*time.Second, time.Minute))
		run.WaitForUploads(50)
		stopRefusals()
		heal()
		fault.End()
	}
	finishRun(t, run)
	for id := range waitForSuccess(t, c.MetadataNodes[0], "/cluster/status").MaxVolumeID {
		path := fmt.Sprint("/dir/lookup?volumeId=", id+1)
		cluster.WaitUntil(t, waitTimeout, "all nodes agree on "+path, func() bool {
			expected := getReply(t, c.MetadataNodes[4], path)
			return expected.Status != http.StatusServiceUnavailable && !slices.ContainsFunc(c.MetadataNodes, func(node *cluster.Node) bool {
				actual := getReply(t, node, path)
				return actual.Status != expected.Status || !slices.Equal(actual.Locations, expected.Locations)
			})
		})
	}
}

// maxWALBytes is far above a truncated log of this load.
const maxWALBytes = 256 << 20

// requireCompleteTopology waits until every node lists each server once, as
// reachable, and at least replicaCount replicas. It returns their number.
func requireCompleteTopology(t *testing.T, c *cluster.Cluster, replicaCount int) (listedCount int) {
	t.Helper()
	for _, node := range c.MetadataNodes {
		var dataNodes []dataNode
		cluster.WaitUntil(t, waitTimeout, node.Name()+" lists all servers as reachable", func() bool {
			dataNodes = listDataNodes(t, node)
			return !slices.ContainsFunc(dataNodes, func(dataNode dataNode) bool { return !dataNode.Reachable })
		})
		var addresses []string
		listedCount = 0
		for _, dataNode := range dataNodes {
			addresses, listedCount = append(addresses, dataNode.URL), listedCount+dataNode.Volumes
		}
		require.ElementsMatch(t, cluster.ListAddresses(c.VolumeServers), addresses)
		require.GreaterOrEqual(t, listedCount, replicaCount)
		require.Less(t, waitForSuccess(t, node, "/cluster/status").WALBytes, int64(maxWALBytes))
	}
	return listedCount
}

func runReconnections(t *testing.T, distinctAddresses bool, interrupt func(c *cluster.Cluster, run *faults.Run, round int)) {
	c := cluster.Start(t, cluster.Options{VolumeServerCount: chooseSize(12, 600), DistinctAddresses: distinctAddresses})
	run := faults.StartRun(t, c, workload.Config{})
	replicaCount := requireCompleteTopology(t, c, 1)
	for round := range chooseSize(1, 10) {
		run.WaitForUploads(50)
		interrupt(c, run, round)
		requireCompleteTopology(t, c, replicaCount)
	}
	finishRun(t, run)
}

func TestServersAreListedOnceAfterAMetadataNodePauses(t *testing.T) {
	runReconnections(t, false, func(c *cluster.Cluster, run *faults.Run, round int) {
		node := c.MetadataNodes[round%len(c.MetadataNodes)]
		fault := run.BeginFault("pause", node)
		cluster.Pause(node)
		time.Sleep(chooseSize(1500*time.Millisecond, 4*time.Second))
		cluster.Resume(node)
		fault.End()
	})
}

func TestServersAreListedOnceAfterAllReconnect(t *testing.T) {
	network := cluster.NewNetwork(t)
	runReconnections(t, true, func(c *cluster.Cluster, run *faults.Run, _ int) {
		fault := run.BeginOutage("cut off all volume servers")
		heal := network.Partition(c.MetadataNodes, c.VolumeServers)
		time.Sleep(4 * time.Second)
		heal()
		for _, node := range c.MetadataNodes {
			startTime := time.Now()
			waitForSuccess(t, node, "/dir/assign")
			if isFullSize {
				require.Less(t, time.Since(startTime), time.Second)
			}
		}
		fault.End()
	})
}
