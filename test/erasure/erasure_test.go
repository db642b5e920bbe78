package erasure

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// findShardFile returns the path of the only shard of server.
func findShardFile(t *testing.T, server *cluster.Node) string {
	paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "*.shard"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

// corruptShard zeroes the first half of the only shard of server.
func corruptShard(t *testing.T, server *cluster.Node) {
	path := findShardFile(t, server)
	info, err := os.Stat(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, info.Size()/2))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func requireFullSize(t *testing.T) {
	if !*isFullSize {
		t.Skip(`run "make test-erasure"`)
	}
}

func TestSixRacksOutlastFourLostOrCorruptShards(t *testing.T) {
	s := startSite(t, "--racks=6", "--encode-after=1s", "--repair-grace-period=2s")
	volume := s.waitUntilComplete(0)
	require.Equal(t, [2]uint32{10, 4}, [2]uint32{volume.Stripe.DataCount, volume.Stripe.ParityCount})
	s.waitUntilUsage(1.45)
	s.deleteFiles(2)
	require.Contains(t, string(s.RunCommand("status")), "1 survive 4")
	require.EqualValues(t, 1, s.MetadataNodes[0].ReadMetric("smalti_cluster_encoded_volumes"))

	servers := s.listShardServers(volume)
	s.RunCommand("admin", "pause", "repair")
	cluster.Kill(servers[:2]...)
	corruptShard(t, servers[2])
	corruptShard(t, servers[3])
	require.NoError(t, s.checkFiles())

	for _, server := range servers[:2] {
		server.WipeDisk()
	}
	cluster.Restart(servers[:2]...)
	s.RunCommand("admin", "resume", "repair")
	servers = slices.DeleteFunc(s.listShardServers(s.waitUntilComplete(0)), func(server *cluster.Node) bool { return slices.Contains(servers[:4], server) })
	cluster.Kill(servers[:4]...)
	require.NoError(t, s.checkFiles(), "the rebuilt shards are needed")
}

func TestThreeZonesOutlastAZoneAndOneMoreDisk(t *testing.T) {
	requireFullSize(t)
	s := startSite(t, "--zones=3", "--racks=6", "--encode-after=1s")
	volume := s.waitUntilComplete(0)
	require.Equal(t, [2]uint32{9, 6}, [2]uint32{volume.Stripe.DataCount, volume.Stripe.ParityCount})
	s.waitUntilUsage(1.72)
	s.deleteFiles(2)
	for _, zone := range []string{s.VolumeServers[0].Zone, s.VolumeServers[1].Zone, s.VolumeServers[2].Zone} {
		s.RunCommand("admin", "ok-to-stop", "--zone", zone)
		stopped := slices.DeleteFunc(s.Nodes(), func(node *cluster.Node) bool { return node.Zone != zone })
		others := slices.DeleteFunc(s.listShardServers(volume), func(node *cluster.Node) bool { return node.Zone == zone })
		cluster.Kill(append(stopped, others[0])...)
		require.NoError(t, s.checkFiles(), "without %s and %s", zone, others[0].Name())
		cluster.Restart(append(stopped, others[0])...)
		cluster.WaitUntil(t, convergenceTimeout, "the cluster is healthy", func() bool {
			_, err := s.tryCommand("status --check")
			return err == nil
		})
		volume = s.waitUntilComplete(0)
	}
}

func TestOperatorEncodesCompactsAndDrains(t *testing.T) {
	requireFullSize(t)
	s := startSite(t, "--racks=6")
	s.RunCommand("admin", "pause", "encoding")
	for line, expected := range map[string]string{"admin encode": "encoding is paused", "admin encode 99999": "does not exist", fmt.Sprint("admin encode ", s.volume%2+1): "not sealed"} {
		output, err := s.tryCommand(line)
		require.Error(t, err, line)
		require.Contains(t, output, expected)
	}
	s.RunCommand("admin", "resume", "encoding")
	require.Contains(t, string(s.RunCommand("admin", "encode")), "Volumes to encode with RS(10,4): 1 ")
	s.waitUntilUsage(2.45)
	require.NoError(t, s.checkFiles())

	s.deleteFiles(len(s.files) / 8)
	s.RunCommand("admin", "compact")
	volume := s.getVolume()
	require.Greater(t, volume.Stripe.Number, uint32(1))
	s.waitUntilUsage(2.45)

	drained := s.listShardServers(volume)[0]
	require.Contains(t, string(s.RunCommand("admin", "drain", drained.Address)), "group ")
	require.NotContains(t, s.listShardServers(s.getVolume()), drained)
	paths, err := filepath.Glob(filepath.Join(drained.DataDirectory, "*.shard"))
	require.NoError(t, err)
	require.Empty(t, paths)
	require.NoError(t, s.checkFiles())
}
