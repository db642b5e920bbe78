package indexnode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

// repeatedBootstrap is an index of five nodes. The first has the directory of an earlier bootstrap with a longer log.
type repeatedBootstrap struct {
	*archivedSimulation
	stale    *host
	current  []*host
	point    archive.Point // zero for an empty start
	bucketID uint64
}

// runRepeatedBootstraps calls test with all nodes stopped, after two restores of one point and after two empty starts.
func runRepeatedBootstraps(t *testing.T, test func(*testing.T, *repeatedBootstrap)) {
	for name, isRestore := range map[string]bool{"restore": true, "empty start": false} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulationWithNodes(t, 5, func(t *testing.T, s *archivedSimulation) {
				b := &repeatedBootstrap{archivedSimulation: s, stale: s.hosts[0], current: s.hosts[1:], bucketID: s.client.createBucket(t)}
				if time.Sleep(archiveDelay); isRestore {
					b.point = s.getNewestPoint()
				}
				b.bootstrapNodes(s.hosts)
				b.startNodes(s.hosts)
				b.putObjects("earlier", 200)
				b.bootstrapNodes(b.current)
				test(t, b)
			})
		})
	}
}

func (b *repeatedBootstrap) bootstrapNodes(hosts []*host) {
	for _, h := range b.hosts {
		h.crashNode(vfs.KeepUnsynced)
	}
	for _, h := range hosts {
		b.bootstrapNode(h)
	}
}

func (b *repeatedBootstrap) bootstrapNode(h *host) {
	h.disk = vfs.NewMemory(1)
	h.config.FS, h.config.RestorePoint, h.config.StartsEmpty = h.disk, b.point, b.point == archive.Point{}
	h.config.Limits.Log = smallLimits.Log
	require.NoError(b.t, indexnode.Bootstrap(b.t.Context(), h.config))
}

func (b *repeatedBootstrap) startNodes(hosts []*host) {
	for _, h := range hosts {
		h.startNode()
	}
	if b.point == (archive.Point{}) {
		b.bucketID = b.client.createBucket(b.t)
	}
}

func (b *repeatedBootstrap) putObjects(prefix string, count int) {
	for number := range count {
		b.putObject(b.bucketID, fmt.Sprint(prefix, number))
	}
}

// disconnectStaleNode keeps the stale node from halting, unless a current node other than hosts makes it.
func (b *repeatedBootstrap) disconnectStaleNode(hosts []*host) {
	for _, h := range hosts {
		b.network.CutOneWay(b.stale.endpoint, h.endpoint)
		b.network.CutOneWay(h.endpoint, b.stale.endpoint)
	}
}

// requireObjectCount requires that every current node is ready, and lists expectedCount objects.
func (b *repeatedBootstrap) requireObjectCount(expectedCount int) {
	for _, h := range b.current {
		h.waitForPhase(indexrpc.NodeStatus_SERVING)
		require.NoError(b.t, h.node.CheckReady(b.t.Context()))
		require.Len(b.t, b.client.selectNode(h.config.NodeIndex).listValues(b.t, b.bucketID, ""), expectedCount)
	}
}

func TestStaleNodeThatStartsFirstDoesNotBlockABootstrap(t *testing.T) {
	runRepeatedBootstraps(t, func(t *testing.T, b *repeatedBootstrap) {
		b.stale.startNode()
		time.Sleep(2 * time.Second)
		b.startNodes(b.current)
		b.putObjects("later", 1)
		time.Sleep(5 * time.Second)
		b.requireObjectCount(1)
		require.ErrorContains(t, b.stale.node.CheckReady(t.Context()), "has halted")
	})
}

func TestEmptyNodeTakesNothingFromAStaleNode(t *testing.T) {
	runRepeatedBootstraps(t, func(t *testing.T, b *repeatedBootstrap) {
		b.startNodes(b.current)
		b.putObjects("later", 20)
		time.Sleep(2 * time.Second)
		b.stale.startNode()
		b.disconnectStaleNode(b.current[1:])
		b.current[0].restartOnDisk(vfs.NewMemory(1))
		time.Sleep(15 * time.Second)
		b.requireObjectCount(20)
	})
}

func TestLaggingNodeFetchesNoJournalFromAStaleNode(t *testing.T) {
	runRepeatedBootstraps(t, func(t *testing.T, b *repeatedBootstrap) {
		b.startNodes(b.current)
		b.putObjects("later", 1)
		time.Sleep(time.Second)
		b.current[0].crashNode(vfs.KeepUnsynced)
		b.putObjects("missed", 40)
		time.Sleep(2 * time.Second)
		b.stale.startNode()
		b.current[0].startNode()
		b.disconnectStaleNode(b.current[1:])
		time.Sleep(5 * time.Second)
		require.Positive(t, b.current[0].node.GetStatus().FetchedCommandCount)
		b.requireObjectCount(41)
	})
}

func TestEmptyNodeWithoutAMajorityAdoptsNoBootstrap(t *testing.T) {
	runRepeatedBootstraps(t, func(t *testing.T, b *repeatedBootstrap) {
		b.stale.startNode()
		empty := b.current[0]
		empty.restartOnDisk(vfs.NewMemory(1))
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, empty.node.CheckReady(t.Context()), "restore the index")
		b.startNodes(b.current[1:])
		b.putObjects("later", 1)
		b.requireObjectCount(1)
	})
}
