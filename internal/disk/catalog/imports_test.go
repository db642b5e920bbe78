package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestMissedImportOutlastsARestart(t *testing.T) {
	const part = 7
	disk := vfs.NewMemory(1)
	c, _ := openCatalog(t, disk)
	c.PutVolume(&protocol.Volume{Id: part, Epoch: 9})
	c.entries[part].MissedImports = []*protocol.ImportState{{DeletedKeys: []uint64{2}, DeletedCookies: []uint32{4}}}
	require.NoError(t, c.SyncNow(func() *history.Position { return nil }))

	c, _ = openCatalog(t, disk)
	missed := c.ListMissedImports()[part]
	require.Len(t, missed, 1)
	require.Equal(t, []uint64{2}, missed[0].DeletedKeys)
	c.RemoveMissedImport(part, missed[0])
	require.Empty(t, c.ListMissedImports())
}
