package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestHolesKeepTombstonesThatTheIndexLacks(t *testing.T) {
	const fileCount = 600
	for _, size := range []int{1, 300, 9000} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("size %d, restarted %t", size, isRestarted), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					memory := vfs.NewMemory(1)
					r := openReplica(t, memory)
					files := storeFiles(t, r, fileCount, size)
					time.Sleep(3 * journalPeriod) // The journal is removed.
					memory.SetCapacity(0)
					var deletedKeys []uint32
					for key := range uint32(fileCount) {
						if key%250 != 3 {
							require.NoError(t, r.PersistDelete(t.Context(), key))
							deletedKeys = append(deletedKeys, key)
							delete(files, key)
						}
					}
					restartReplica := func() {
						memory = crashClone(memory, vfs.DropUnsynced)
						memory.SetCapacity(0)
						r = openReplica(t, memory)
					}
					if isRestarted {
						restartReplica()
					}
					for range 2 {
						require.ErrorIs(t, r.Compact(t.Context(), nil), ErrNoSpace)
						r.segments[0].records.isDirty.Store(true) // A file system commits the holes by itself.
						require.NoError(t, r.syncLog())
						restartReplica()
						require.Less(t, r.GetStats().GarbageBytes, int64(16*vfs.PageSize))
						requireFiles(t, r, files)
						for _, key := range deletedKeys {
							requireReadError(t, r, key, ErrDeleted)
						}
					}
				})
			})
		}
	}
}

func TestDeleteIsPersistedAfterItsRecordIsPunched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		storeFiles(t, r, 200, 9000)
		time.Sleep(3 * journalPeriod) // The journal is removed.
		memory.SetCapacity(0)
		require.NoError(t, r.Delete([]uint32{5, 6, 7}))
		require.ErrorIs(t, r.Compact(t.Context(), nil), ErrNoSpace)
		require.NoError(t, r.PersistDelete(t.Context(), 6))
		requireReadError(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), 6, ErrDeleted)
	})
}

func TestReleasedTombstoneStaysUntilItsCopyIsSynced(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	syncErr := ErrNoSpace
	r.disk.SetTombstoneSync(func() error { return syncErr })
	storeFiles(t, r, 10, 100)
	r.ReleaseTombstones()
	require.NoError(t, r.PersistDelete(t.Context(), 5))
	for _, expectedErr := range []error{ErrDeleted, ErrNotFound} {
		require.NoError(t, r.Compact(t.Context(), nil))
		r.filesMutex.Lock()
		err := r.runCheckpoint(r.rewriteIndex)
		r.filesMutex.Unlock()
		require.NoError(t, err)
		requireReadError(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), 5, expectedErr)
		syncErr = nil
	}
}
