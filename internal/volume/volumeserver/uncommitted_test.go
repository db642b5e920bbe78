package volumeserver

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The metadata has lost the commit of a saved file, and no volume server has seen enough of its history to tell.
func TestOnlyAFileThatGotNo201IsDiscardedAfterTheSeal(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		getCoordinator func(*testCluster) *testServer
		hasProof       bool
	}{
		"original coordinator": {func(c *testCluster) *testServer { return c.a }, true},
		"restarted coordinator": {func(c *testCluster) *testServer {
			c.a.restartOn(c.a.disk)
			return c.a
		}, false},
		"added coordinator": {func(c *testCluster) *testServer {
			added := c.addServer()
			c.metadata.update(func() { c.metadata.addReplica(added.address) })
			added.synchronize()
			return added
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			coordinator, content := test.getCoordinator(c), makeContent(1, smallSize)
			saved, failed := c.assign(), c.assign()
			coordinator.put(saved, content).expect(http.StatusCreated, "")
			c.waitUntil("a copy", func() bool { return c.b.hasCopy(saved, content) })
			c.b.plant(failed, content)
			c.metadata.update(func() {
				clear(c.metadata.committed)
				clear(c.metadata.held)
				c.metadata.setState(protocol.VolumeState_VOLUME_STATE_SEALED)
			})
			for _, server := range c.replicas {
				server.synchronize()
			}
			var uncommitted bitmap.Bitmap
			uncommitted.Add(saved.Key())
			uncommitted.Add(failed.Key())
			require.NoError(t, c.b.newMaintainedReplica(c.b.manager.Get(testVolume)).RecordComparison(uncommitted, true))
			if test.hasProof {
				c.waitUntil("a discarded copy", func() bool { return !c.b.hasCopy(failed, content) })
			}
			require.Equal(t, !test.hasProof, c.b.hasCopy(failed, content))
			require.True(t, c.b.hasCopy(saved, content))
		})
	}
}
