package volumeserver

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// forEachEarlyFormat passes two contents whose digests collide in format 1.
func forEachEarlyFormat(t *testing.T, test func(c *testCluster, saved, wrong []byte)) {
	t.Parallel()
	for _, format := range []version.Cluster{version.Cluster1, version.Cluster2} {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			saved, wrong := makeCollision(t, smallSize)
			test(startClusterOfVersion(t, format), saved, wrong)
		})
	}
}

// plantUnmarked commits a file whose first holders have contents, and no marks.
func (c *testCluster) plantUnmarked(contents ...[]byte) fileid.ID {
	id := c.assign()
	for index, content := range contents {
		c.replicas[index].plant(id, content)
	}
	c.metadata.update(func() {
		c.metadata.committed[id.Key()] = true
		for index := range contents {
			c.metadata.held[[2]uint32{uint32(index + 1), id.Key()}] = true
		}
	})
	return id
}

func TestUnmarkedCopyThatDiffersFromTwoHoldersIsNotServed(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		id := c.plantUnmarked(wrong, saved, saved)
		c.b.stop()
		c.c.stop()
		c.a.get(id).expect(http.StatusServiceUnavailable, "")
		c.b.start()
		c.a.get(id).expect(http.StatusServiceUnavailable, "")
		c.b.get(id).expect(http.StatusServiceUnavailable, "")
		c.c.start()
		for _, server := range c.replicas {
			server.get(id).expectContent(saved)
		}
	})
}

func TestUnmarkedFileIsServedWithOneHolderStopped(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, _ []byte) {
		ids := []fileid.ID{c.plantUnmarked(saved, saved, saved), c.plantUnmarked(saved, saved, saved)} // Each asks another holder first.
		c.b.stop()
		for _, id := range ids {
			c.a.get(id).expectContent(saved)
		}
	})
}

func TestOnlyUnmarkedCopyIsServedAfterAWaiver(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		single, differing := c.plantUnmarked(saved), c.plantUnmarked(saved, wrong)
		c.a.get(single).expect(http.StatusServiceUnavailable, "smalti admin accept-loss")
		c.metadata.update(func() { c.metadata.changeVolume(func(volume *protocol.Volume) { volume.IsWaived = true }) })
		c.a.get(single).expectContent(saved)
		c.a.get(differing).expect(http.StatusServiceUnavailable, "smalti rm")
	})
}

func TestBackgroundPassMarksOnlyCopiesThatEqualAnother(t *testing.T) {
	forEachEarlyFormat(t, func(c *testCluster, saved, wrong []byte) {
		differing, equal := c.plantUnmarked(wrong, saved), c.plantUnmarked(saved, saved)
		c.a.stop()
		c.a.start()
		c.waitUntil("the later key is marked", func() bool {
			opened, _, err := catalog.Open(diskguard.New(c.a.disk.Clone(), "/disk"), "/disk")
			return err == nil && opened.GetMark(testVolume, equal.Key()) != 0
		})
		c.b.stop()
		c.a.stop()
		c.a.start()
		c.a.get(equal).expectContent(saved)
		c.a.get(differing).expect(http.StatusServiceUnavailable, "")
	})
}
