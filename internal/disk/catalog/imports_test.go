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
	c.PutVolume(&protocol.Volume{Id: part, Epoch: 9, Import: &protocol.ImportState{DeletedKeys: []uint64{1, 2}, DeletedCookies: []uint32{3, 4}}})
	c.PutVolume(&protocol.Volume{Id: part, Epoch: protocol.EpochsPerRecovery, Import: &protocol.ImportState{DeletedKeys: []uint64{1}, DeletedCookies: []uint32{3}}})
	require.NoError(t, c.SyncNow(func() *history.Position { return nil }))

	c, _ = openCatalog(t, disk)
	missed := c.ListMissedImports()[part]
	require.Len(t, missed, 1)
	require.Equal(t, []uint64{2}, missed[0].DeletedKeys)
	c.RemoveMissedImport(part, missed[0])
	require.Empty(t, c.ListMissedImports())
}

func TestMissedImportHasOnlyTheTombstonesOfItsOwnLog(t *testing.T) {
	const part = 7
	c, _ := openCatalog(t, vfs.NewMemory(1))
	c.PutVolume(&protocol.Volume{Id: part, Epoch: 9, Import: &protocol.ImportState{IsSwitched: true, MapVersion: 1, MapFile: protocol.PackFile(part, 5)}})
	c.AddTombstones(part, []uint32{1})
	c.PutVolume(&protocol.Volume{Id: part, Epoch: protocol.EpochsPerRecovery, Import: new(protocol.ImportState)})
	c.AddTombstones(part, []uint32{2})
	missed := c.ListMissedImports()[part]
	require.Len(t, missed, 2)
	require.Equal(t, []uint64{1 << 1}, missed[0].PartTombstones)
	require.Equal(t, []uint64{1 << 1}, missed[1].PartTombstones)
	c.RemoveMissedImport(part, missed[1])
	require.Equal(t, missed[:1], c.ListMissedImports()[part])
}
