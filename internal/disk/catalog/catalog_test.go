package catalog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

const directory = "/disk"

// openCatalog returns the catalog and the greatest length of its positions.
func openCatalog(t *testing.T, disk *vfs.Memory) (c *Catalog, length uint64) {
	require.NoError(t, disk.MkdirAll(directory))
	c, positions, err := Open(diskguard.New(disk, directory), directory)
	require.NoError(t, err)
	for _, position := range positions {
		length = max(length, position.Length)
	}
	return c, length
}

func TestPowerLossTakesAtMostOneSyncIntervalFromThePosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storesPerSync = 4
		disk, length := vfs.NewMemory(1), uint64(0)
		for storeCount := 1; storeCount < 40; storeCount++ {
			c, storedLength := openCatalog(t, disk)
			require.Less(t, length-storedLength, uint64(storesPerSync))
			for range storeCount {
				length++
				require.NoError(t, c.StorePosition(&history.Position{Length: length}))
				time.Sleep(positionSyncInterval / storesPerSync)
			}
			_, storedLength = openCatalog(t, disk)
			require.Equal(t, length, storedLength, "a crash of the process loses nothing")
			disk.Crash(vfs.TearUnsynced)
		}
	})
}

func TestSyncedEntriesSurviveRewritesAndPowerLosses(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	for epoch := uint64(1); epoch <= 3*minRewriteCount; epoch++ {
		c.PutVolume(&protocol.Volume{Id: 7, Epoch: epoch, Replicas: []*protocol.VolumeMember{{Id: 2}}})
		c.PutVolume(&protocol.Volume{Id: 7, Epoch: epoch - 1})
		if epoch == 1 {
			c.MarkVerified(7, 2)
		}
		require.NoError(t, c.Sync(func() *history.Position { return &history.Position{Length: epoch} }))
		disk.Crash(vfs.TearUnsynced)
		var length uint64
		c, length = openCatalog(t, disk)
		entry := c.ListEntries()[0]
		require.Equal(t, []uint64{epoch, epoch, 2}, []uint64{length, entry.Volume.Epoch, uint64(entry.VerifiedReplica)})
	}
	require.LessOrEqual(t, c.fileEntryCount, minRewriteCount+3)
}

func TestDamagedFileIsRewritten(t *testing.T) {
	disk := vfs.NewMemory(1)
	putVolumes := func() {
		c, _ := openCatalog(t, disk)
		for id := range uint32(3) {
			c.PutVolume(&protocol.Volume{Id: id, Epoch: 1})
			require.NoError(t, c.Sync(func() *history.Position { return nil }))
		}
	}
	putVolumes()
	c, _ := openCatalog(t, disk)
	require.NoError(t, c.volumesFile.writeAt([]byte("damage"), 2, true))
	c, _ = openCatalog(t, disk)
	require.Len(t, c.ListEntries(), 2)
	require.True(t, c.hasDamagedTail)
	putVolumes()
	c, _ = openCatalog(t, disk)
	require.False(t, c.hasDamagedTail, "the file still has the damaged frame")
	require.Len(t, c.ListEntries(), 3)
}

func TestTombstonesOfAllVolumesShareFewSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount, roundCount, roundTime = 100, 400, 200 * time.Millisecond
		disk, getPosition, syncCount := vfs.NewMemory(1), func() *history.Position { return nil }, 0
		c, _ := openCatalog(t, disk)
		for id := range uint32(volumeCount) {
			c.PutVolume(&protocol.Volume{Id: id, Epoch: 1})
		}
		require.NoError(t, c.Sync(getPosition))
		disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				syncCount++
			}
			return nil
		})
		for key := range uint32(roundCount) {
			for id := range uint32(volumeCount) {
				c.AddTombstones(id, []uint32{key})
			}
			time.Sleep(roundTime)
			require.NoError(t, c.Sync(getPosition))
		}
		require.InDelta(t, roundCount/2, syncCount, 2)
		disk.Crash(vfs.TearUnsynced)
		c, _ = openCatalog(t, disk)
		require.Len(t, c.ListEntries(), volumeCount)
		for _, entry := range c.ListEntries() {
			require.GreaterOrEqual(t, bitmap.Bitmap(entry.Deleted).Count(), roundCount-1)
		}
	})
}
