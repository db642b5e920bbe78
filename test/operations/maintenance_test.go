package operations

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// startGatewayLoad uploads and reads files until stop, which returns the first failure.
func startGatewayLoad(gateway *cluster.Node) (stop func() error) {
	var isStopped atomic.Bool
	var load errgroup.Group
	load.Go(func() error {
		var ids []string
		for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
			status, reply := cluster.SendRequest("POST", gateway.URL("/submit"), nil, fmt.Sprint("photo ", len(ids)))
			if status != 201 {
				return fmt.Errorf("upload: %d %s", status, reply)
			}
			_, rest, _ := strings.Cut(reply, `"fid":"`)
			id, _, _ := strings.Cut(rest, `"`)
			ids = append(ids, id)
			if _, content := cluster.SendRequest("GET", gateway.URL("/"+ids[len(ids)/2]), nil, ""); content != fmt.Sprint("photo ", len(ids)/2) {
				return errors.New("read: " + content)
			}
		}
		return nil
	})
	return func() error {
		isStopped.Store(true)
		return load.Wait()
	}
}

func TestMaintenanceOfARack(t *testing.T) {
	t.Parallel()
	const gracePeriod = 4 * time.Second
	c := cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, VolumeServerCount: 4, ExtraArguments: []string{"--racks", "4"}, Environment: []string{"SMALTI_REPAIR_GRACE_PERIOD=" + gracePeriod.String()},
	})
	waitForSuccess := func(arguments ...string) {
		cluster.WaitUntil(t, waitTimeout, fmt.Sprint(arguments, " succeeds"), func() bool { return c.NewCommand(arguments...).Run() == nil })
	}
	requireRefusal := func(expected string, arguments ...string) {
		output, err := c.NewCommand(arguments...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
	stopLoad := startGatewayLoad(c.Gateways[0])
	t.Cleanup(func() { _ = stopLoad() })
	requireRefusal("no volume server matches", "admin", "ok-to-stop", "--rack", "unknown")
	requireRefusal("expected --server, --rack or --zone", "admin", "maintenance", "start")
	requireRefusal("--for is 0s", "admin", "maintenance", "start", "--rack", "rack-0", "--for", "0s")

	// At a low rate, uploads go to volumes on distinct disks, so any one of the four servers may get none.
	var nodeIndex int
	cluster.WaitUntil(t, waitTimeout, "a server has files", func() bool {
		nodeIndex = slices.IndexFunc(c.VolumeServers, func(n *cluster.Node) bool { return n.ReadMetric("smalti_storage_appended_files_total") >= 20 })
		return nodeIndex >= 0
	})
	node, metadataNode := c.VolumeServers[nodeIndex], c.MetadataNodes[0]
	getRack := func(offset int) string { return fmt.Sprint("rack-", (nodeIndex+offset)%len(c.VolumeServers)) }
	require.Contains(t, string(c.RunCommand("admin", "maintenance", "start", "--rack", getRack(0))), node.Address)
	for range 50 {
		status, reply := cluster.SendRequest("POST", metadataNode.URL("/dir/assign"), nil, "")
		require.Equal(t, 200, status, reply)
		require.NotContains(t, reply, node.Address)
		status, reply = cluster.SendRequest("POST", metadataNode.URL("/dir/assign?rack="+getRack(0)), nil, "")
		require.Equal(t, 200, status, reply)
		require.NotContains(t, reply, node.Address)
	}
	waitForSuccess("admin", "ok-to-stop", "--rack", getRack(0))
	// Two of any three other racks share a volume with it.
	output, _ := c.NewCommand("admin", "ok-to-stop", "--rack", getRack(1)).CombinedOutput()
	if !strings.Contains(string(output), "fewer than two verified copies") {
		requireRefusal("fewer than two verified copies", "admin", "ok-to-stop", "--rack", getRack(2))
	}

	// With one server outside maintenance, uploads and the status must treat the others as usual.
	for _, action := range [][]string{{"start", "--for", "1m"}, {"stop"}} {
		var commands errgroup.Group
		for _, rack := range []string{getRack(1), getRack(2)} {
			commands.Go(c.NewCommand(slices.Concat([]string{"admin", "maintenance"}, action, []string{"--rack", rack})...).Run)
		}
		require.NoError(t, commands.Wait())
		waitForSuccess("status", "--check")
	}

	cluster.Stop(node)
	cluster.Restart(node)
	cluster.Stop(node)
	cluster.Stop(metadataNode)
	cluster.Restart(metadataNode)
	time.Sleep(gracePeriod + 2*time.Second)
	waitForSuccess("status", "--check")
	require.Equal(t, 1.0, metadataNode.ReadMetric("smalti_cluster_maintenance_servers"))
	require.Zero(t, metadataNode.ReadMetric("smalti_cluster_moves"))
	require.Contains(t, string(c.RunCommand("status")), "at least two copies; a replica is in maintenance")

	c.RunCommand("admin", "maintenance", "start", "--server", node.Address, "--for", "1s")
	cluster.WaitUntil(t, waitTimeout, "the maintenance expires", func() bool { return metadataNode.ReadMetric("smalti_cluster_maintenance_servers") == 0 })
	requireRefusal("Unreachable volume servers", "status", "--check")
	cluster.Restart(node)
	c.RunCommand("admin", "maintenance", "stop", "--rack", getRack(0))
	require.NoError(t, stopLoad())
}
