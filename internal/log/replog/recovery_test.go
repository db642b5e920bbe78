package replog

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// corruptFiles flips a bit in every file of generation 1 whose name ends with suffix.
func (n *testNode) corruptFiles(suffix string) {
	directory := filepath.Join(testDirectory, generationPrefix+"1")
	names, err := n.disk.ReadDir(directory)
	require.NoError(n.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			content, err := vfs.ReadFile(n.disk, filepath.Join(directory, name))
			require.NoError(n.t, err)
			content[min(60, len(content)-1)] ^= 1
			require.NoError(n.t, vfs.WriteFileAtomic(n.disk, filepath.Join(directory, name), content))
		}
	}
}

func TestRestartOfAllNodes(t *testing.T) {
	cluster := startCluster(t, 5, smallLimits)
	var keys []uint64
	for range 3 {
		keys = append(keys, cluster.commitMany(60, 1000)...)
		for _, node := range cluster {
			node.crash()
		}
		for _, node := range cluster {
			node.start()
		}
		cluster.requireState(keys)
	}
	require.NotZero(t, cluster[0].Status().SnapshotIndex)
}

func TestDamagedDiskRecovers(t *testing.T) {
	for name, damage := range map[string]func(node *testNode, backup *vfs.Memory){
		"empty":            func(node *testNode, _ *vfs.Memory) { node.disk = vfs.NewMemory(0) },
		"rolled back":      func(node *testNode, backup *vfs.Memory) { node.disk = backup },
		"corrupt segment":  func(node *testNode, _ *vfs.Memory) { node.corruptFiles(".wal") },
		"corrupt layer":    func(node *testNode, _ *vfs.Memory) { node.corruptFiles(".layer") },
		"corrupt manifest": func(node *testNode, _ *vfs.Memory) { node.corruptFiles("manifest") },
		"missing manifest": func(node *testNode, _ *vfs.Memory) {
			require.NoError(node.t, node.disk.Remove(filepath.Join(testDirectory, generationPrefix+"1", "manifest")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 5, smallLimits)
			keys := cluster.commitMany(20, 1000)
			backup := cluster[0].disk.Clone()
			backup.Crash(vfs.DropUnsynced)
			keys = append(keys, cluster.commitMany(150, 1000)...)
			cluster[0].crash()
			damage(cluster[0], backup)
			cluster[0].start()
			cluster.waitUntilVoting()
			require.EqualValues(t, 1, cluster[0].getStatus().Consensus.Counters.DisksRecovered)

			// The recovered node is now part of every majority, also after a restart.
			cluster[:1].requireState(keys)
			cluster[3].crash()
			cluster[4].crash()
			cluster[0].crash()
			cluster[0].start()
			cluster[:3].requireState(append(keys, cluster[:3].commitMany(6, 0)...))
			names, err := cluster[0].disk.ReadDir(testDirectory)
			require.NoError(t, err)
			require.Len(t, names, 2, "expected the lock and one generation")
		})
	}
}

func TestEmptyDisksDoNotFormCluster(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	for _, node := range cluster {
		node.crash()
	}
	for _, node := range cluster {
		node.disk = vfs.NewMemory(0)
		node.start()
	}
	_, err := cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(1, 0), Class: Commutative})
	require.ErrorIs(t, err, ErrUnavailable)
	require.False(t, cluster[0].Status().Voting)
}

func TestReplacementAtNewAddress(t *testing.T) {
	cluster := startCluster(t, 5, smallLimits)
	keys := cluster.commitMany(150, 1000)
	cluster[2].crash()
	replacement, address := newTestNode(t, 2, smallLimits)
	replacement.config.Addresses = slices.Clone(cluster[2].config.Addresses)
	replacement.config.Addresses[2] = address
	cluster[2] = replacement
	replacement.start()
	cluster.waitUntilVoting()
	cluster.requireState(keys)

	// Node 0 restarts with the old address in its configuration, and needs the replacement's vote.
	cluster[3].crash()
	cluster[4].crash()
	cluster[0].crash()
	cluster[0].start()
	cluster[:3].requireState(append(keys, cluster[:3].commitMany(6, 0)...))
	require.Equal(t, address, cluster[0].Status().Members[2].Address)
}

func TestLogStaysBoundedWhileNodeIsAway(t *testing.T) {
	cluster := startCluster(t, 3, smallLimits)
	cluster[2].crash()
	keys := cluster[:2].commitMany(1000, 1000)
	waitUntil(t, "the log is truncated", func() bool {
		keys = append(keys, cluster[0].commit(Commutative, 1000))
		status := cluster[0].getStatus()
		return status.WALBytes < 4*smallLimits.SegmentBytes && status.Consensus.AppliedIndex-status.Consensus.TruncatedIndex < 500
	})
	cluster[2].start()
	cluster.requireState(keys)
	waitUntil(t, "a snapshot is counted", func() bool { return cluster[2].getStatus().Consensus.Counters.SnapshotsInstalled > 0 })
}

// startLaggingCluster returns a cluster whose stopped last node needs a snapshot of over 1 MB.
func startLaggingCluster(t *testing.T, limits Limits) (testCluster, []uint64) {
	cluster := startCluster(t, 3, limits)
	cluster[2].crash()
	keys := cluster[:2].commitMany(130, 10_000)
	waitUntil(t, "the peers truncate", func() bool {
		keys = append(keys, cluster[:2].commitMany(2, 1000)...)
		return cluster[0].getStatus().Consensus.TruncatedIndex > 100 && cluster[1].getStatus().Consensus.TruncatedIndex > 100
	})
	return cluster, keys
}

func TestDownloadResumesAfterRestart(t *testing.T) {
	limits := smallLimits
	limits.TransferRate = 1 << 20
	cluster, keys := startLaggingCluster(t, limits)
	lagging := cluster[2]
	lagging.start()
	waitUntil(t, "part of the snapshot arrives", func() bool { return lagging.getStatus().Counters.DownloadBytes > 500_000 })
	_, err := lagging.Read(t.Context())
	require.ErrorIs(t, err, errFarBehind)
	require.NoError(t, lagging.stop())
	lagging.start()
	cluster.requireState(keys)
	waitUntil(t, "a snapshot is counted", func() bool { return lagging.getStatus().Consensus.Counters.SnapshotsInstalled > 0 })
	status := lagging.getStatus()
	require.Less(t, int64(status.Counters.DownloadBytes), status.SnapshotBytes-400_000)
}

func TestLogStaysBoundedDuringSlowDownload(t *testing.T) {
	limits := smallLimits
	limits.TransferRate, limits.BacklogBytes = 1, 100_000
	cluster, keys := startLaggingCluster(t, limits)
	lagging := cluster[2]
	lagging.start()
	waitUntil(t, "the download starts", func() bool { return lagging.getStatus().Counters.DownloadBytes > 0 })
	keys = append(keys, cluster[:2].commitMany(200, 10_000)...)
	require.Less(t, lagging.Status().WALBytes, int64(1_000_000))
	lagging.crash()
	lagging.config.Limits.TransferRate = 0
	lagging.start()
	cluster.requireState(keys)
}

func TestDownloadLeavesFailedPeer(t *testing.T) {
	for name, fail := range map[string]func(*testNode){
		"crashed": (*testNode).crash,
		"corrupt": func(node *testNode) {
			node.disk.SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRead && strings.HasSuffix(name, ".layer") {
					return vfs.SkipOperation
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			limits := smallLimits
			limits.TransferRate, limits.TransferTimeout = 2<<20, RequestTimeout/7
			cluster, keys := startLaggingCluster(t, limits)
			cluster[2].start()
			waitUntil(t, "the download starts", func() bool { return cluster[2].getStatus().Counters.DownloadBytes > 0 })
			fail(cluster[0])
			waitUntil(t, "the download ends", func() bool { return !cluster[2].Status().Downloading })
			cluster[0].disk.SetHook(nil)
			cluster[1:].requireState(keys)
		})
	}
}
