package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func getNoPosition() *history.Position { return nil }

func TestMarksLastUntilTheirReplicaIsVerified(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	for volume, keyCount := range []uint32{100, 2 * minRewriteMarkCount} {
		c.PutVolume(&protocol.Volume{Id: uint32(volume), Epoch: 1, Replicas: []*protocol.VolumeMember{{Id: 1}}})
		require.NoError(t, c.SyncNow(getNoPosition))
		for key := range keyCount {
			c.SetMark(uint32(volume), key, Mark(key+1))
		}
	}
	require.NoError(t, c.WriteMarks())
	c, _ = openCatalog(t, disk)
	require.Equal(t, Mark(1001), c.GetMark(1, 1000), "a crash of the process loses no written mark")

	c.MarkVerified(1, 1)
	require.NoError(t, c.SyncNow(getNoPosition))
	disk.Crash(vfs.TearUnsynced)
	c, _ = openCatalog(t, disk)
	require.Equal(t, []Mark{100, 0, 0}, []Mark{c.GetMark(0, 99), c.GetMark(0, 100), c.GetMark(1, 1000)})
	require.Less(t, c.fileSize, int64(1000))
}

func TestGenerationIsStored(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	require.NoError(t, c.StartGeneration(7))
	c.PutVolume(&protocol.Volume{Id: 1, Epoch: 1})
	require.NoError(t, c.SyncNow(getNoPosition))
	c, _ = openCatalog(t, disk)
	require.EqualValues(t, 7, c.GetGeneration())
}
