package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func syncNow(t *testing.T, c *Catalog) {
	c.syncTime = time.Time{}
	require.NoError(t, c.Sync(func() *history.Position { return &history.Position{Length: 1} }))
}

func TestDropMatchesOnlyInALogThatHadTheVolume(t *testing.T) {
	disk, volume, drop := vfs.NewMemory(1), &protocol.Volume{Id: 7, Epoch: 1, Secret: []byte("first")}, metadata.EncodeDroppedVolume(7)
	c, _ := openCatalog(t, disk)
	c.PutVolume(volume)
	c.SetRecoveryCount(volume, 1)
	syncNow(t, c)
	c, _ = openCatalog(t, disk)
	require.True(t, c.MatchesVolume(drop, 1))
	require.False(t, c.MatchesVolume(drop, 2))
	require.False(t, c.MatchesVolume(&protocol.Volume{Id: 7, Epoch: 2, Secret: []byte("second")}, 1))
	c.PutVolume(drop)
	require.True(t, c.GetVolume(7).IsDropped())
	require.Equal(t, volume.Secret, c.GetVolume(7).Secret)
}

func TestDamagedByteTakesOnlyItsFrame(t *testing.T) {
	const keyCount = 5
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	c.PutVolume(&protocol.Volume{Id: 7, Epoch: 1})
	syncNow(t, c)
	for key := range uint32(keyCount) {
		c.AddTombstones(7, []uint32{key})
		syncNow(t, c)
	}
	content, err := c.volumesFile.read()
	require.NoError(t, err)
	for offset, original := range content[:c.fileSize+2*frameHeaderSize] {
		require.NoError(t, c.volumesFile.writeAt([]byte{^original}, int64(offset), true))
		damaged, _ := openCatalog(t, disk)
		damaged.PutVolume(&protocol.Volume{Id: 7, Epoch: 1})
		require.GreaterOrEqual(t, damaged.ListTombstonesExcept(7, nil).Count(), keyCount-1, "offset %d", offset)
		require.NoError(t, c.volumesFile.writeAt([]byte{original}, int64(offset), true))
	}
}
