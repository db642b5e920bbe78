package replog

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

const testMergePath = testDirectory + "/generation-1/merge.tmp"

// failOperation returns once the node reports that it waits because of errno.
func failOperation(cluster testCluster, node *testNode, failing vfs.Operation, errno syscall.Errno) (keys []uint64) {
	node.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == failing {
			return errno
		}
		return nil
	})
	waitUntil(node.t, "the node reports the shortage", func() bool {
		keys = append(keys, cluster.commitMany(4, 1000)...)
		return strings.Contains(node.Status().Problem, errno.Error())
	})
	return keys
}

func TestNodeVotesAgainAfterAShortage(t *testing.T) {
	for errno, operation := range map[syscall.Errno]vfs.Operation{
		syscall.ENOSPC: vfs.OperationWrite, syscall.EDQUOT: vfs.OperationRename, syscall.EMFILE: vfs.OperationOpen,
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			cluster := startCluster(t, 3, smallLimits)
			node := cluster[2]
			keys := failOperation(cluster[:2], node, operation, errno)
			keys = append(keys, cluster[:2].commitMany(100, 1000)...)
			node.disk.SetHook(nil)
			waitUntil(t, "the problem ends", func() bool { return node.Status().Problem == "" })
			cluster[0].crash()
			keys = append(keys, cluster[1:].commitMany(4, 1000)...)
			cluster[0].start()
			node.crash()
			node.start()
			cluster.requireState(keys)
			require.Zero(t, node.getStatus().Counters.DiscardedDisks)
		})
	}
}

func TestNodeWithFullDiskBoundsItsMemoryAndStops(t *testing.T) {
	limits := smallLimits
	limits.BacklogBytes = 100_000
	cluster := startCluster(t, 3, limits)
	node := cluster[2]
	keys := failOperation(cluster[:2], node, vfs.OperationWrite, syscall.ENOSPC)
	keys = append(keys, cluster[:2].commitMany(400, 10_000)...)
	node.crash()
	require.Less(t, node.node.snapshots.measureGrowth(), int64(2_000_000))
	node.disk.SetHook(nil)
	node.start()
	cluster.requireState(keys)
}

func TestMergeWithoutSpaceIsPostponed(t *testing.T) {
	cluster := startCluster(t, 1, smallLimits)
	node := cluster[0]
	var failureCount, removalCount atomic.Int32
	node.disk.SetHook(func(operation vfs.Operation, name string) error {
		switch {
		case name == testMergePath && operation == vfs.OperationWrite:
			failureCount.Add(1)
			return syscall.ENOSPC
		case name == testMergePath && operation == vfs.OperationRemove:
			removalCount.Add(1)
		}
		return nil
	})
	var keys []uint64
	waitUntil(t, "a merge fails", func() bool {
		keys = append(keys, cluster.commitMany(3, 1000)...)
		return failureCount.Load() > 0
	})
	waitUntil(t, "its file is removed", func() bool { return removalCount.Load() == failureCount.Load() })
	node.disk.SetHook(nil)
	waitUntil(t, "a later merge is committed", func() bool {
		keys = append(keys, cluster.commitMany(3, 1000)...)
		return node.getStatus().Counters.Merges > 0
	})
	cluster.requireState(keys)
}

func TestStartRemovesTheFileOfAnInterruptedMerge(t *testing.T) {
	node := startCluster(t, 1, Limits{})[0]
	node.crash()
	require.NoError(t, vfs.WriteFileAtomic(node.disk, testMergePath, make([]byte, 1<<20)))
	node.start()
	_, err := vfs.ReadFile(node.disk, testMergePath)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestDownloadReplacesACorruptLayerThatThePeersShare(t *testing.T) {
	cluster, keys := startLaggingCluster(t, smallLimits)
	lagging, directory := cluster[2], filepath.Dir(testMergePath)
	cluster[0].crash()
	cluster[1].crash()
	lagging.start()
	// The node gets a damaged copy of each layer of its peers, as a part of its own snapshot.
	var layers []snapshot.Layer
	for _, peer := range cluster[:2] {
		manifest, err := snapshot.Store{FS: peer.disk, Directory: directory}.ReadManifest()
		require.NoError(t, err)
		layers = append(layers, manifest.Layers...)
		peer.config.Limits = Limits{} // No further snapshot replaces them.
	}
	for _, layer := range layers {
		require.NoError(t, snapshot.Store{FS: lagging.disk, Directory: directory}.WriteChunk(layer, 0, make([]byte, layer.Size)))
	}
	require.NoError(t, push(&lagging.inbox, &lagging.inbox.tasks, func() { lagging.node.snapshots.durable.Layers = layers }))
	cluster[0].start()
	cluster[1].start()
	cluster.requireState(keys)
}
