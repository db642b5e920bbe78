package indexnode

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestOutdatedNodeCopiesCheckpointWhileItRuns(t *testing.T) {
	runSimulation(t, 1, 5, smallLimits, func(t *testing.T, s *simulation) {
		h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
		s.isolateHost(h)
		s.waitUntilTrimmed(h)
		for _, other := range s.hosts[1:] { // Afterwards no peer has the missed slots in memory.
			other.crashNode(vfs.KeepUnsynced)
			other.startNode()
			other.waitForPhase(indexrpc.NodeStatus_SERVING)
		}
		s.network.RestoreLinks()
		sequence := s.hosts[1].node.GetStatus().AppliedSequence
		waitUntil(t, "the node has caught up", func() bool { return h.node.GetStatus().AppliedSequence >= sequence })
		require.EqualValues(t, 1, h.node.GetStatus().CopiedCheckpointCount)
		h.waitForPhase(indexrpc.NodeStatus_SERVING)
		w.stopAndVerify()
		require.Less(t, w.takeMaxLatency(), timeouts.Promised)
		entries, err := h.disk.ReadDir(h.config.Directory)
		require.NoError(t, err)
		require.Equal(t, []string{"lock", "log", "state-2"}, entries)
	})
}

func TestEmptyNodeDoesNotVoteWithoutTheRows(t *testing.T) {
	limits := smallLimits
	limits.JournalBytes = 1 << 30
	runSimulation(t, 1, 3, limits, func(t *testing.T, s *simulation) {
		h, w := s.hosts[0], startWorkload(t, s.client, 50*time.Millisecond)
		time.Sleep(2 * time.Second)
		for _, other := range s.hosts[1:] {
			other.disk.SetHook(failFiles(vfs.OperationRead, "0000000000000001.journal", syscall.EIO))
		}
		h.restartOnDisk(vfs.NewMemory(1))
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			require.LessOrEqual(t, h.node.GetStatus().Phase, indexrpc.NodeStatus_JOINING)
		}
		s.hosts[2].disk.SetHook(nil)
		h.waitForPhase(indexrpc.NodeStatus_SERVING)
		w.stopAndVerify()
	})
}

func TestCopySurvivesRestartOfItsSource(t *testing.T) {
	limits := smallLimits
	limits.TransferRate, limits.PageBytes = 10_000, 1000
	runSimulation(t, 1, 5, limits, func(t *testing.T, s *simulation) {
		h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
		s.waitUntilTrimmed(nil)
		w.stopAndVerify()
		h.restartOnDisk(vfs.NewMemory(1))
		h.waitForPhase(indexrpc.NodeStatus_COPYING)
		time.Sleep(300 * time.Millisecond)
		require.Zero(t, h.node.GetStatus().CopiedCheckpointCount)
		for _, other := range s.hosts[1:] {
			other.crashNode(vfs.DropUnsynced)
			other.startNode()
		}
		w.stopAndVerify()
	})
}

// Its two sources cannot vote before it does, since they are no majority.
func TestCorruptNodeCompletesARestartedMajority(t *testing.T) {
	runSimulation(t, 1, 5, smallLimits, func(t *testing.T, s *simulation) {
		w := startWorkload(t, s.client, 30*time.Millisecond)
		s.waitUntilTrimmed(nil)
		// The sources must have every command of its log's snapshot, as the next test explains.
		s.hosts[0].crashNode(vfs.DropUnsynced)
		s.waitUntilTrimmed(s.hosts[0])
		for _, h := range s.hosts[1:] {
			h.crashNode(vfs.DropUnsynced)
		}
		require.Positive(t, damageFiles(t, s.hosts[0].disk, "/", "identity"))
		for _, h := range s.hosts[:3] {
			h.startNode()
		}
		s.client.selectNode(0).openSession(t)
		for _, h := range s.hosts[3:] {
			h.startNode()
		}
		w.stopAndVerify()
	})
}

// The corrupt node's log may have dropped commands that only its own state and the two absent nodes had. Three nodes have then failed.
func TestCorruptNodeCatchesUpAfterAPowerLossOfAllNodes(t *testing.T) {
	runSimulation(t, 1, 5, smallLimits, func(t *testing.T, s *simulation) {
		w := startWorkload(t, s.client, 30*time.Millisecond)
		s.waitUntilTrimmed(nil)
		for _, h := range s.hosts {
			h.crashNode(vfs.DropUnsynced)
		}
		require.Positive(t, damageFiles(t, s.hosts[0].disk, "/", "identity"))
		for _, h := range s.hosts[:3] {
			h.startNode()
		}
		time.Sleep(5 * time.Second)
		s.hosts[3].startNode()
		s.client.selectNode(0).openSession(t)
		s.hosts[4].startNode()
		w.stopAndVerify()
	})
}

func TestNodeIsReplacedAtANewAddress(t *testing.T) {
	runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
		h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
		s.waitUntilTrimmed(nil)
		w.stopAndVerify()
		h.crashNode(vfs.DropUnsynced)
		h.config.Addresses = slices.Concat([]string{"replacement:1"}, h.config.Addresses[1:])
		h.endpoint = s.network.Listen(h.config.Addresses[0])
		h.restartOnDisk(vfs.NewMemory(1))
		h.waitForPhase(indexrpc.NodeStatus_SERVING)
		w.client = newClient(t, rpc.Dialer{Connect: s.network.Listen("client:2").Connect}, h.config.Addresses)
		w.stopAndVerify()
	})
}
