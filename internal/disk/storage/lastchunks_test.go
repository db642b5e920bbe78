package storage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestGarbageDoesNotHideATruncatedChunkFile(t *testing.T) {
	const lastKey = 20
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	for key := range uint32(lastKey + 1) {
		mustStore(t, r, key, 1<<20+5000)
	}
	r.StartDelete([]uint32{0})
	mustStore(t, r, lastKey+1, 100)
	for _, lostBytes := range []int64{0, vfs.PageSize} {
		require.NoError(t, r.disk.Close())
		file, err := memory.OpenFile(testChunksPath, 0)
		require.NoError(t, err)
		size, err := file.Size()
		require.NoError(t, errors.Join(err, file.Truncate(size-lostBytes), file.Close()))
		r = openReplica(t, memory)
		keys, err := r.ListKeysAtRisk()
		require.NoError(t, err)
		require.Equal(t, lostBytes > 0, keys.Contains(lastKey))
	}
}
