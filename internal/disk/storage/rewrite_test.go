package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestRewriteReplacesOnlyTheSameContent(t *testing.T) {
	for _, size := range []int{9000, 300 << 10} {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		content := mustStore(t, r, 1, size)
		_, err := storeFile(r, Upload{Key: 2, Mode: Rewrite}, content)
		require.ErrorIs(t, err, ErrNotFound)
		_, err = storeFile(r, Upload{Key: 1, Mode: Rewrite}, makeContent(2, size))
		require.ErrorIs(t, err, ErrConflict)
		_, err = storeFile(r, Upload{Key: 1, Mode: Rewrite}, content)
		require.NoError(t, err)
		require.NoError(t, memory.SyncDir(testDirectory))
		replayLog := func() *ReplicaStore {
			crashed := crashClone(memory, vfs.DropUnsynced)
			require.NoError(t, crashed.Remove(testIndexPath))
			return openReplica(t, crashed)
		}
		require.NoError(t, checkFile(replayLog(), 1, content))
		require.NoError(t, r.Discard([]uint32{1}))
		requireReadError(t, replayLog(), 1, ErrNotFound)
	}
}
