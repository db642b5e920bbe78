package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// openMarkedCatalog creates a volume for each index of markCounts.
func openMarkedCatalog(t *testing.T, disk *vfs.Memory, markCounts ...uint32) *Catalog {
	c, _ := openCatalog(t, disk)
	for volume, markCount := range markCounts {
		c.PutVolume(&protocol.Volume{Id: uint32(volume), Epoch: 1, Replicas: []*protocol.VolumeMember{{Id: 1}}})
		require.NoError(t, c.SyncNow(getNoPosition))
		for key := range markCount {
			c.SetMark(uint32(volume), key, Mark(key+1))
		}
	}
	require.NoError(t, c.WriteMarks())
	return c
}

func setRewriteHook(disk *vfs.Memory, hook func()) {
	disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.HasSuffix(path, vfs.TemporarySuffix) {
			hook()
		}
		return nil
	})
}

func TestFewDeletesDoNotRewriteManyMarks(t *testing.T) {
	disk, rewriteCount := vfs.NewMemory(1), 0
	c := openMarkedCatalog(t, disk, 30_000)
	setRewriteHook(disk, func() { rewriteCount++ })
	for key := range uint32(1000) {
		c.AddTombstones(0, []uint32{key})
		require.NoError(t, c.SyncNow(getNoPosition))
	}
	require.Zero(t, rewriteCount)
}

func TestSyncsContinueDuringACompaction(t *testing.T) {
	const liveCount = 40_000
	disk, syncCount := vfs.NewMemory(1), 0
	c := openMarkedCatalog(t, disk, liveCount, 100_000, 10)
	initialSize := c.fileSize
	setRewriteHook(disk, func() {
		if syncCount++; syncCount > 1 || !assert.True(t, c.fileMutex.TryLock(), "the rewrite holds fileMutex") {
			return
		}
		c.fileMutex.Unlock()
		c.SetMark(0, liveCount, 7)
		assert.NoError(t, c.WriteMarks())
		c.AddTombstones(0, []uint32{5})
		c.MarkVerified(2, 1)
		assert.NoError(t, c.SyncNow(getNoPosition))
	})
	c.MarkVerified(1, 1)
	require.NoError(t, c.SyncNow(getNoPosition))
	require.NoError(t, c.Compact(getNoPosition))
	c.AddTombstones(0, []uint32{6})
	require.NoError(t, c.SyncNow(getNoPosition))

	disk.Crash(vfs.TearUnsynced)
	reopened, _ := openCatalog(t, disk)
	require.Less(t, reopened.fileSize, initialSize/2)
	require.Equal(t, []int{int(c.fileSize), c.fileEntryCount, c.fileMarkCount}, []int{int(reopened.fileSize), reopened.fileEntryCount, reopened.fileMarkCount})
	require.Equal(t, 2, reopened.ListTombstonesExcept(0, nil).Count())
	require.Equal(t, liveCount+1, reopened.marks.getCount())
	require.Equal(t, Mark(7), reopened.GetMark(0, liveCount))
}
