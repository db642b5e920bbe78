package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// The archive has stripes, an index, an unfinished upload and a backup of release 0.4.0.
func TestRollingUpgradeKeepsStripesAndObjects(t *testing.T) {
	t.Parallel()
	previous, current, directory := getReleaseProgram(t, "0.4.0", "smalti"), cluster.BuildBinary(t), t.TempDir()
	extractArchive(t, "testdata/0.4.0.tar.gz", directory)
	c := cluster.Start(t, cluster.Options{Binary: previous, Directory: directory, MetadataNodeCount: 3, VolumeServerCount: 7, HasIndex: true})
	u := startLoad(t, c, getReleaseProgram(t, "0.4.0", "load"), "-interval=25ms")
	features, g := readStoredFeatures(t, c), getGateway(t, c)
	photos, objectCount := g.openBucket(features.AccessKey), 0
	replaceBinaries := func(step, binary string, stop func(...*cluster.Node), nodes []*cluster.Node) {
		for _, node := range nodes {
			stop(node)
			node.Command[0] = binary
			cluster.Restart(node)
			u.checkLoad("", step+" "+node.Name())
			objectCount++
			key, content := fmt.Sprint("new-", objectCount), generateContent(objectCount)
			photos.requireStatus(http.StatusOK, http.MethodPut, "/"+key, content)
			photos.requireObject(key, content)
			photos.requireStatus(http.StatusNoContent, http.MethodDelete, "/"+key, "")
			features.requireCollectionsAndObjects(g)
		}
		requireStoredFiles(t, c)
	}
	rebuildShards := func(server *cluster.Node) {
		cluster.Kill(server)
		server.WipeDisk()
		cluster.Restart(server)
		cluster.WaitUntil(t, waitTimeout, "the stripes are whole", func() bool {
			return countFullReplicas(t, c, features.EncodedVolume) == 0 && listVolumes(t, c, features.EncodedVolume)[0].TolerableFailureCount == 2
		})
		requireStoredFiles(t, c)
	}

	// Each release rebuilds a shard from the other's.
	first, others := c.VolumeServers[:1], c.VolumeServers[1:]
	replaceBinaries("upgrade", current, cluster.Stop, slices.Concat(c.IndexNodes[:1], c.MetadataNodes[:1], first))
	rebuildShards(first[0])
	replaceBinaries("upgrade", current, cluster.Stop, slices.Concat(c.Gateways, c.IndexNodes[1:], c.MetadataNodes[1:], others))
	replaceBinaries("roll back", previous, cluster.Kill, first)
	rebuildShards(first[0])
	replaceBinaries("roll back", previous, cluster.Kill, slices.Concat(c.MetadataNodes, c.IndexNodes, others))
	replaceBinaries("upgrade again", current, cluster.Kill, c.Nodes())

	require.Contains(t, string(c.RunCommand("admin", "finalize")), "from 4 to 5")
	replaceBinaries("keep a gateway", previous, cluster.Stop, c.Gateways)
	replaceBinaries("upgrade", current, cluster.Stop, c.Gateways)
	u.checkLoad("audit", "audit")
	u.stopLoad()
	features.requireAll(t, c)
}
