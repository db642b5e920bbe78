package replog

import (
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// blockMerges makes the node's next merge wait at its first write until release is called.
func blockMerges(t *testing.T, cluster testCluster, node *testNode) (keys []uint64, release func()) {
	blocked, released := make(chan struct{}, 1), make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	node.disk.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationWrite && filepath.Base(name) == "merge.tmp" {
			select {
			case blocked <- struct{}{}:
				<-released
			case <-released:
			}
		}
		return nil
	})
	waitUntil(t, "a merge starts", func() bool {
		keys = append(keys, cluster.commitMany(3, 1000)...)
		return len(blocked) > 0
	})
	return keys, release
}

func TestLogIsTruncatedDuringMerge(t *testing.T) {
	cluster := startCluster(t, 3, smallLimits)
	node := cluster[0]
	keys, release := blockMerges(t, cluster, node)
	blockedIndex := node.AppliedIndex()
	for range 50 {
		keys = append(keys, cluster.commitMany(6, 1000)...)
	}
	waitUntil(t, "the log is truncated", func() bool { return uint64(node.getStatus().Consensus.TruncatedIndex) > blockedIndex })
	status := node.getStatus()
	require.True(t, status.IsMerging)

	release()
	waitUntil(t, "the merge is committed", func() bool { return node.getStatus().Counters.Merges > status.Counters.Merges })
	node.crash()
	node.start()
	cluster.requireState(keys)
	require.Zero(t, node.getStatus().Counters.DiscardedDisks)
}

func TestDownloadCancelsMerge(t *testing.T) {
	cluster := startCluster(t, 3, smallLimits)
	node := cluster[0]
	keys, release := blockMerges(t, cluster, node)
	// The callback runs on the log's goroutine. The log reaches the index by itself, which ends the download.
	wasCanceled := make(chan bool)
	node.StartRead(func(*ReadRound, error) {
		node.node.requireSnapshot(node.node.appliedIndex + 1)
		wasCanceled <- node.node.snapshots.merge.isCanceled.Load()
	})
	require.True(t, <-wasCanceled)
	keys = append(keys, cluster[1:].commitMany(60, 1000)...)
	mergeCount := node.getStatus().Counters.Merges

	release()
	waitUntil(t, "a later merge is committed", func() bool {
		keys = append(keys, cluster.commitMany(3, 1000)...)
		return node.getStatus().Counters.Merges > mergeCount
	})
	node.crash()
	node.start()
	cluster.requireState(keys)
	require.Zero(t, node.getStatus().Counters.DiscardedDisks)
}
