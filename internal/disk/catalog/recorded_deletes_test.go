package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

func TestFileSizeIsProportionalToTheRecordedDeletes(t *testing.T) {
	const deleteCount, deletesPerSync, maxFileSize = 4000, 16, 1 << 20
	c, _ := openCatalog(t, vfs.NewMemory(1))
	keys, cookies := make([]uint64, deleteCount), make([]uint32, deleteCount)
	for index := range keys {
		keys[index], cookies[index] = uint64(index+1), 0xc00c1e00
	}
	for count := deletesPerSync; count <= deleteCount; count += deletesPerSync {
		state := &protocol.ImportState{Source: 1, DeletedKeys: keys[:count], DeletedCookies: cookies[:count]}
		c.PutVolume(&protocol.Volume{Id: 7, Epoch: uint64(count), Import: state})
		require.NoError(t, c.Sync(func() *history.Position { return nil }))
		require.Less(t, c.fileSize, int64(maxFileSize))
	}
}
