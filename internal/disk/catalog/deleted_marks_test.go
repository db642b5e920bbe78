package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestOnlyMarksOfDeletedFilesAreDropped(t *testing.T) {
	const keyCount, liveKey, disputedKey, recentlyDeletedKey = 2 * minRewriteMarkCount, 0, 1, 2
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	members := []*protocol.VolumeMember{{Id: 1}}
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: 1, Replicas: members})
	for key := range uint32(keyCount) {
		c.SetMark(1, key, Mark(key+1))
		if key != liveKey && key != recentlyDeletedKey {
			c.AddTombstones(1, []uint32{key})
		}
	}
	syncNow(t, c)
	require.NoError(t, c.WriteMarks())

	deleted := c.ListDeletedMarks()
	c.AddTombstones(1, []uint32{recentlyDeletedKey})
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: 2, Replicas: members, DisputedKeys: []uint32{disputedKey}})
	c.DropDeletedMarks(deleted)
	require.NoError(t, c.Compact(getNoPosition))
	require.Len(t, c.marks.pages[1], 1)

	c, _ = openCatalog(t, disk)
	require.ElementsMatch(t, []uint32{liveKey, disputedKey, recentlyDeletedKey}, c.marks.listKeys(1))
	require.Less(t, c.fileSize, int64(keyCount/4))
}
