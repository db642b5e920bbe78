package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestDropMarkerLastsUntilASyncHasTheDrop(t *testing.T) {
	disk, getPosition := vfs.NewMemory(1), func() *history.Position { return &history.Position{Length: 1} }
	c, _ := openCatalog(t, disk)
	reopenCatalog := func() {
		disk.Crash(vfs.TearUnsynced)
		c, _ = openCatalog(t, disk)
	}
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: 1, Secret: []byte("first")})
	require.NoError(t, c.SyncNow(getPosition))
	require.ErrorContains(t, c.SyncDropMarker(1), "does not have the drop")
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: math.MaxUint64})
	require.NoError(t, c.SyncDropMarker(1))
	reopenCatalog()
	require.True(t, c.GetVolume(1).IsDropped())
	diskWithMarker := disk.Clone()

	require.NoError(t, c.SyncNow(getPosition))
	names, err := disk.ReadDir(directory)
	require.NoError(t, err)
	require.Equal(t, []string{volumesFileName}, names)
	require.NoError(t, disk.SyncDir(directory))
	reopenCatalog()
	require.True(t, c.GetVolume(1).IsDropped())
	require.Equal(t, "first", string(c.GetVolume(1).Secret))

	disk = diskWithMarker
	reopenCatalog()
	c.dropMarkerPaths = nil // As if a power loss had undone the removal.
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: 1, Secret: []byte("second")})
	require.NoError(t, c.SyncNow(getPosition))
	reopenCatalog()
	require.Len(t, c.dropMarkerPaths, 1)
	require.False(t, c.GetVolume(1).IsDropped(), "the marker is of another volume with this id")
}
