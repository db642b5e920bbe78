package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestPinsOfLiveFilesAreStored(t *testing.T) {
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	listStoredPins := func() map[uint32][]byte {
		require.NoError(t, c.SyncNow(func() *history.Position { return nil }))
		reopened, _ := openCatalog(t, disk)
		return reopened.ListEntries()[0].PinnedDigests
	}
	c.PutVolume(&protocol.Volume{Id: 7, Epoch: 1, Replicas: []*protocol.VolumeMember{{Id: 2}}})
	c.PinDigest(7, 1, []byte("first"))
	require.Equal(t, map[uint32][]byte{1: []byte("first")}, listStoredPins())

	c.PinDigest(7, 2, []byte("second"))
	c.MarkVerified(7, 2)
	require.Len(t, listStoredPins(), 2)
	c.AddTombstones(7, []uint32{1})
	for _, c.hasDamagedTail = range []bool{false, true} {
		require.Equal(t, map[uint32][]byte{2: []byte("second")}, listStoredPins())
	}
}
