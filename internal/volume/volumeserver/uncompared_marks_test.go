package volumeserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func (s *testServer) editCatalog(edit func(*catalog.Catalog)) {
	s.stop()
	opened, _, err := catalog.Open(diskguard.New(s.disk, "/disk"), "/disk")
	require.NoError(s.cluster.t, err)
	edit(opened)
	require.NoError(s.cluster.t, opened.WriteMarks())
	require.NoError(s.cluster.t, opened.SyncNow(func() *history.Position { return nil }))
	s.start()
}

// plantMarkedByRelease030 commits a file whose first holders have contents, each with its own mark.
func (c *testCluster) plantMarkedByRelease030(contents ...[]byte) fileid.ID {
	id := c.plantUnmarked(contents...)
	for index, content := range contents {
		c.replicas[index].editCatalog(func(opened *catalog.Catalog) {
			digest := c.computeDigest(content)
			opened.SetMark(testVolume, id.Key(), catalog.ComputeMark(digest[:]))
			opened.SetComparedReplica(testVolume, 0)
		})
	}
	return id
}

func TestCopyThatRelease030MarkedIsNotServedIfItDiffers(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		id := c.plantMarkedByRelease030(wrong, saved, saved)
		for _, server := range c.replicas {
			server.get(id).expectContent(saved)
		}
		id = c.plantMarkedByRelease030(wrong, saved)
		for _, server := range c.replicas {
			server.get(id).expect(http.StatusServiceUnavailable, "")
		}
	})
}

func TestFileThatRelease030MarkedIsServedWithOneHolderStopped(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, _ []byte) {
		id := c.plantMarkedByRelease030(saved, saved, saved)
		c.b.stop()
		c.a.get(id).expectContent(saved)
		c.c.get(id).expectContent(saved)
	})
}

// The running holder cannot tell the two files apart.
func TestCopyThatRelease030MarkedWaitsForAnotherHolder(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		intactID, wrongID := c.plantMarkedByRelease030(saved, saved), c.plantMarkedByRelease030(wrong, saved)
		c.b.stop()
		for _, id := range []fileid.ID{intactID, wrongID} {
			c.a.get(id).expect(http.StatusServiceUnavailable, "")
			c.c.get(id).expect(http.StatusServiceUnavailable, "")
		}
		c.b.start()
		c.b.get(intactID).expectContent(saved)
	})
}

func TestServerThatTrustsItsWrongMarkOverrulesNoCopyBeforeTheFinalize(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		c.metadata.update(func() { c.metadata.clusterVersion = version.Cluster3 })
		c.c.stop()
		id := c.plantMarkedByRelease030(saved, wrong)
		c.b.editCatalog(func(opened *catalog.Catalog) { opened.SetComparedReplica(testVolume, 2) }) // It answers like release 0.3.0.
		c.a.get(id).expect(http.StatusServiceUnavailable, "smalti admin finalize")
	})
}
