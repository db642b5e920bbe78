package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestKeepMarksLeavesTheReserveOfAFullDiskToTombstones(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	getPosition := func() *history.Position { return &history.Position{Length: 1} }
	var volumes []uint32
	for id := uint32(1); id <= 5000; id++ {
		c.PutVolume(newLiveVolume(id))
		c.MarkVerified(id, 1)
		volumes = append(volumes, id)
	}
	require.NoError(t, c.SyncNow(getPosition))

	disk.SetCapacity(1)
	err := c.KeepMarks(volumes)
	c.AddTombstones(1, []uint32{7})
	require.NoError(t, c.SyncNow(getPosition))
	require.Equal(t, vfs.ClassNoSpace, vfs.ClassifyError(err))

	disk.SetCapacity(1 << 30)
	require.NoError(t, c.KeepMarks(volumes))
	require.NoError(t, c.SyncNow(getPosition))
	c, _ = openCatalog(t, disk)
	require.False(t, c.AreMarksObsolete(5000, 1))
}
