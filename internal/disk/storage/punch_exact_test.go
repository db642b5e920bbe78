package storage

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func skipThrottle(context.Context, int) error { return nil }

// hasFragment reports whether a file of the disk has the start, the middle or the end of content.
func hasFragment(t *testing.T, system vfs.FS, r *ReplicaStore, content []byte) bool {
	names, err := system.ReadDir(r.disk.Directory())
	require.NoError(t, err)
	for _, name := range names {
		stored, _ := vfs.ReadFile(system, filepath.Join(r.disk.Directory(), name))
		for _, offset := range []int{0, len(content) / 2, len(content) - 16} {
			if bytes.Contains(stored, content[offset:offset+16]) {
				return true
			}
		}
	}
	return false
}

func TestPunchGarbageErasesEveryByteOutsideTheLiveFiles(t *testing.T) {
	system := vfs.NewMemory(1)
	r, files := openReplica(t, system), map[uint32][]byte{}
	for key, size := range []int{50, 5000, 70, 300_000, 100, MaxAppendSize + 5000, 200, MaxAppendSize + 100, 60, 90} {
		files[uint32(key)] = mustStore(t, r, uint32(key), size)
	}
	// The first record of key 2 is garbage that no entry refers to.
	_, err := storeFile(r, Upload{Key: 2, Mode: Replace}, files[2])
	require.NoError(t, err)
	require.ErrorIs(t, r.PunchGarbage(t.Context(), skipThrottle), ErrNeedsCompaction, "only the log has the tombstones of an unsealed replica")
	r.ReleaseTombstones()

	var deleted [][]byte
	for round, keys := range [][]uint32{{0, 3}, {2, 5}, {9}} {
		require.NoError(t, r.Delete(keys))
		for _, key := range keys {
			require.True(t, hasFragment(t, system, r, files[key]))
			deleted = append(deleted, files[key])
			delete(files, key)
		}
		isIncremental, isComplete := r.GetPunchState()
		require.Equal(t, round > 0, isIncremental)
		require.False(t, isComplete)
		require.NoError(t, r.PunchGarbage(t.Context(), skipThrottle))
		_, isComplete = r.GetPunchState()
		require.True(t, isComplete)
		requireFiles(t, r, files)

		for _, losesIndex := range []bool{false, true} {
			crashed := crashClone(system, vfs.DropUnsynced)
			for _, content := range deleted {
				require.False(t, hasFragment(t, crashed, r, content))
			}
			if losesIndex {
				require.NoError(t, crashed.Remove(filepath.Join(r.disk.Directory(), r.ID().String()+".index")))
			}
			reopened := openReplica(t, crashed)
			requireFiles(t, reopened, files)
			require.Equal(t, len(files), reopened.GetStats().FileCount)
		}
	}
	mustStore(t, r, 20, 100)
	isIncremental, _ := r.GetPunchState()
	require.False(t, isIncremental, "a write may leave garbage without an entry")
}

func TestPunchGarbageLeavesManySmallGapsToACompaction(t *testing.T) {
	r := openReplica(t, vfs.NewMemory(1))
	r.ReleaseTombstones()
	for key := range uint32(40) {
		if mustStore(t, r, key, 1000); key%2 == 0 {
			require.NoError(t, r.Delete([]uint32{key}))
		}
	}
	require.ErrorIs(t, r.PunchGarbage(t.Context(), skipThrottle), ErrNeedsCompaction)
}
