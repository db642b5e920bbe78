package catalog

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestEntriesLeaveSpaceForTheTombstonesOfIndexReplicas(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	putAndSync := func(epoch uint64) error {
		c.PutVolume(&protocol.Volume{Id: 7, Epoch: epoch, Secret: []byte("secret"), Replicas: []*protocol.VolumeMember{{Id: 4, IsIndex: true}}})
		return c.SyncNow(func() *history.Position { return &history.Position{Length: epoch} })
	}
	require.NoError(t, putAndSync(1))
	disk.SetCapacity(0)
	epoch := uint64(2)
	for putAndSync(epoch) == nil {
		epoch++
	}
	syncedCount := 0
	for ; ; syncedCount++ {
		c.AddTombstones(7, []uint32{uint32(syncedCount)})
		require.ErrorIs(t, putAndSync(epoch), syscall.ENOSPC)
		if err := c.SyncIndexTombstones(7); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			break
		}
	}
	require.Greater(t, syncedCount, 2500)
	require.ErrorIs(t, c.SyncIndexTombstones(7), syscall.ENOSPC, "a repeat")
	disk.Crash(vfs.DropUnsynced)
	c, _ = openCatalog(t, disk)
	require.Equal(t, syncedCount, c.ListTombstonesExcept(7, nil).Count())
	require.Equal(t, epoch-1, c.GetVolume(7).Epoch)
}
