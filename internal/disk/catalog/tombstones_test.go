package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestLargeBitmapIsRewrittenRarelyAndInTheBackground(t *testing.T) {
	c, _ := openCatalog(t, vfs.NewMemory(1))
	getPosition := func() *history.Position { return nil }
	c.PutVolume(&protocol.Volume{Id: 7, Epoch: 1, Replicas: []*protocol.VolumeMember{{Id: 2}}})
	c.AddTombstones(7, []uint32{2_400_000})
	rewriteCount := 0
	for key := range uint32(3000) {
		previousSize := c.fileSize
		c.AddTombstones(7, []uint32{key})
		require.NoError(t, c.SyncNow(getPosition))
		require.Greater(t, c.fileSize, previousSize, "the sync of key %d rewrote the file", key)
		require.NoError(t, c.Compact(getPosition))
		if c.fileSize < previousSize {
			rewriteCount++
		}
	}
	require.Equal(t, 1, rewriteCount)
}

func TestLargeBitmapIsNotAppendedForACompactionGrant(t *testing.T) {
	c, _ := openCatalog(t, vfs.NewMemory(1))
	isAppended := func(epoch uint64, replica uint32) bool {
		previousSize := c.fileSize
		c.PutVolume(&protocol.Volume{Id: 7, Epoch: epoch, CompactionGrant: epoch, Replicas: []*protocol.VolumeMember{{Id: replica}}})
		c.AddTombstones(7, []uint32{100_000})
		require.NoError(t, c.SyncNow(func() *history.Position { return nil }))
		require.Equal(t, epoch, c.GetVolume(7).Epoch)
		return c.fileSize > previousSize
	}
	require.True(t, isAppended(1, 2))
	require.False(t, isAppended(2, 2))
	require.False(t, isAppended(3, 2))
	require.True(t, isAppended(4, 3), "another replica")
	require.True(t, isAppended(6, 3), "a skipped epoch")
}
