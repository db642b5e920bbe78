package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/history"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/version"
	"github.com/mosaic-lens/smalti/internal/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestMissedImportOutlastsARestart(t *testing.T) {
	const part = 7
	for _, clusterVersion := range []version.Cluster{version.Cluster2, version.Cluster3} {
		disk := vfs.NewMemory(1)
		c, _ := openCatalog(t, disk)
		c.Version.Raise(clusterVersion)
		c.PutVolume(&protocol.Volume{Id: part, Epoch: 9, Import: &protocol.ImportState{DeletedKeys: []uint64{1, 2}, DeletedCookies: []uint32{3, 4}}})
		c.PutVolume(&protocol.Volume{Id: part, Epoch: protocol.EpochsPerRecovery, Import: &protocol.ImportState{DeletedKeys: []uint64{1}, DeletedCookies: []uint32{3}}})
		require.NoError(t, c.SyncNow(func() *history.Position { return nil }))
		check := func(t require.TestingT) { require.Equal(t, []uint64{2}, c.ListMissedImports()[part].GetDeletedKeys()) }
		check(t)

		if c, _ = openCatalog(t, disk); clusterVersion < version.Cluster3 {
			knownbug.ExpectFailure(t, "Before cluster version 3, a returning replica may not restore the state of an import", check)
			continue
		}
		check(t)
		c.RemoveMissedImport(part, c.ListMissedImports()[part])
		require.Empty(t, c.ListMissedImports())
	}
}
