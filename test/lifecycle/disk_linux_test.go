package lifecycle

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// With three servers a drain has no target, and the runbook's way to empty a disk is a restart without it.
func TestDiskOfOneOfThreeServersIsRemoved(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{})
	live, deleted := f.deletePercent(f.upload(200, 5000), 10)
	node, secondDirectory := f.VolumeServers[0], t.TempDir()
	var disks struct {
		Servers []struct {
			Location struct{ Address string }
			Disks    []struct{ ID string }
		}
	}
	require.NoError(t, json.Unmarshal(f.RunCommand("admin", "disks", "--json"), &disks))
	var firstDisk string
	for _, server := range disks.Servers {
		if server.Location.Address == node.Address {
			firstDisk = server.Disks[0].ID
		}
	}
	directoriesIndex := slices.Index(node.Command, "--data-dir") + 1
	node.Command[directoriesIndex] += "," + secondDirectory
	cluster.Restart(node)

	const cause = "a replica cannot move between two disks of one server"
	output, err := f.NewCommand("admin", "drain", node.Address, "--disk", firstDisk, "--dry-run").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), cause)
	output, err = f.NewCommand("admin", "drain", node.Address, "--disk", firstDisk).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), cause)
	live = append(live, f.upload(50, 5000)...)

	isHealthy := func() bool { return f.NewCommand("status", "--check").Run() == nil }
	f.waitUntil("the cluster is healthy", isHealthy)
	cluster.Stop(node)
	node.Command[directoriesIndex], node.DataDirectory = secondDirectory, secondDirectory
	var listing struct{ Volumes []struct{ ID json.Number } }
	require.NoError(t, json.Unmarshal(f.RunCommand("admin", "volumes", "--json"), &listing))
	cluster.Restart(node)
	// A move ends after the seal, which would otherwise wait a minute for the assigned ids to expire.
	for _, volume := range listing.Volumes {
		_ = f.NewCommand("admin", "seal", volume.ID.String(), "--immediate").Run() // An empty volume may have been dropped.
	}
	live = append(live, f.upload(50, 5000)...)
	f.waitForCopies([]*cluster.Node{node}, live, 1.5)
	f.waitUntil("the cluster is healthy", isHealthy)
	f.requireOwnCopies(node, live, deleted)
}
