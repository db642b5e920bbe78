// Package placement tests the scheduler with real processes under a verified load.
package placement

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/workload"
)

var waitsForSeals = flag.Bool("wait-for-seals", false, "run the tests that wait for assigned ids to expire, a minute each time")

const (
	tinyVolumeSize = "32KiB"
	waitTimeout    = time.Minute
)

type volumeDetail struct {
	ID            int
	LiveFileCount int
	Replicas      []struct{ Address string }
}

// countReplicas returns the number of replicas of nonempty volumes on node.
func countReplicas(t *testing.T, c *cluster.Cluster, node *cluster.Node) (replicaCount int) {
	var listing struct{ Volumes []volumeDetail }
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "volumes", "--json"), &listing))
	for _, volume := range listing.Volumes {
		if volume.LiveFileCount > 0 && slices.Contains(volume.Replicas, struct{ Address string }{node.Address}) {
			replicaCount++
		}
	}
	return replicaCount
}

// waitForFullVolumes waits until the load has filled volumeCount more volumes.
func waitForFullVolumes(t *testing.T, c *cluster.Cluster, volumeCount float64) {
	node := c.MetadataNodes[0]
	countFull := func() float64 {
		return node.ReadMetric("smalti_cluster_draining_volumes") + node.ReadMetric("smalti_cluster_sealed_volumes")
	}
	expected := countFull() + volumeCount
	cluster.WaitUntil(t, waitTimeout, "the volumes are full", func() bool { return countFull() >= expected })
}

func TestThreeServersWithOneDeadFillNewVolumes(t *testing.T) {
	c := cluster.Start(t, cluster.Options{VolumeServerCount: 3, VolumeSize: tinyVolumeSize})
	run := faults.StartRun(t, c, workload.Config{})
	fault := run.BeginFault("kill", c.VolumeServers[0])
	cluster.Kill(c.VolumeServers[0])
	// Fewer volumes than this existed when the server died.
	waitForFullVolumes(t, c, 16)
	cluster.Restart(c.VolumeServers[0])
	fault.End()
	run.WaitForRepair()
	run.Finish()
}

func TestDeadServerIsReplacedWithoutAnOperator(t *testing.T) {
	c := cluster.Start(t, cluster.Options{VolumeSize: tinyVolumeSize, ExtraArguments: []string{"--repair-grace-period", "1s"}})
	run := faults.StartRun(t, c, workload.Config{})
	waitForFullVolumes(t, c, 8)
	dead, observer := c.VolumeServers[0], c.MetadataNodes[0]
	require.Positive(t, countReplicas(t, c, dead))
	fault := run.BeginFault("kill", dead)
	cluster.Kill(dead)
	cluster.WaitUntil(t, waitTimeout, "the replacement starts", func() bool { return observer.ReadMetric("smalti_cluster_moves") > 0 })
	run.WaitForRepair()
	for _, node := range c.VolumeServers[1:] {
		require.GreaterOrEqual(t, countReplicas(t, c, node), countReplicas(t, c, dead), "each remaining server has every volume")
	}
	cluster.Restart(dead)
	fault.End()
	run.Finish()
}

func TestDrainAndRebalanceUnderLoad(t *testing.T) {
	if !*waitsForSeals {
		t.Skip("needs -wait-for-seals; see make test-placement")
	}
	c := cluster.Start(t, cluster.Options{VolumeServerCount: 5, VolumeSize: tinyVolumeSize})
	run := faults.StartRun(t, c, workload.Config{})
	waitForFullVolumes(t, c, 40)
	server := c.VolumeServers[0]
	c.RunCommand("admin", "drain", server.Address)
	require.Zero(t, countReplicas(t, c, server))

	run.StopLoad()
	c.RunCommand("admin", "drain", server.Address, "--cancel")
	c.RunCommand("admin", "rebalance")
	require.Greater(t, countReplicas(t, c, server), countReplicas(t, c, c.VolumeServers[1])/2)
	run.Finish()
}

func TestAssignHonorsARack(t *testing.T) {
	const rackCount = 4
	c := cluster.Start(t, cluster.Options{VolumeServerCount: 2 * rackCount, ExtraArguments: []string{"--racks", strconv.Itoa(rackCount)}})
	assign := func(node *cluster.Node, rack string) (status int, reply struct{ URL, Error string }) {
		response, err := http.Get(node.URL("/dir/assign?rack=" + rack))
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
		return response.StatusCode, reply
	}
	for _, node := range c.MetadataNodes {
		for index := range rackCount {
			addresses := []string{c.VolumeServers[index].Address, c.VolumeServers[index+rackCount].Address}
			cluster.WaitUntil(t, waitTimeout, "the rack has a volume", func() bool {
				status, _ := assign(node, fmt.Sprint("rack-", index))
				return status != http.StatusServiceUnavailable
			})
			for range 20 {
				status, reply := assign(node, fmt.Sprint("rack-", index))
				require.Equal(t, http.StatusOK, status, reply.Error)
				require.Contains(t, addresses, reply.URL)
			}
		}
		status, reply := assign(node, "absent")
		require.Equal(t, http.StatusBadRequest, status)
		require.Contains(t, reply.Error, `rack "absent"`)
	}
}
