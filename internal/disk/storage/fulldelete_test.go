package storage

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestDeleteIsDurableOnAFullDisk(t *testing.T) {
	for _, indexedCount := range []uint32{100, 200} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			files := storeFiles(t, r, indexedCount, sectorSize-fixedHeaderSize-checksumSize)
			require.NoError(t, r.checkpoint())
			for key := indexedCount; key < 200; key++ {
				files[key] = mustStore(t, r, key, len(files[0]))
			}
			time.Sleep(3 * journalPeriod) // The journal is removed.
			memory.SetCapacity(0)
			for _, key := range []uint32{5, 150, 150, 199} {
				require.NoError(t, r.PersistDelete(t.Context(), key))
				delete(files, key)
				recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
				requireReadError(t, recovered, key, ErrDeleted)
				requireFiles(t, recovered, files)
			}
		})
	}
}

func TestDeleteWithNoRecordToOverwriteIsDurableOnAFullDisk(t *testing.T) {
	const fileCount, oneByteKey, unusedKey = 200, 200, 201
	for _, key := range []uint32{oneByteKey, unusedKey} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			storeFiles(t, r, fileCount, 100)
			mustStore(t, r, oneByteKey, 1)
			time.Sleep(3 * journalPeriod) // The journal is removed.
			memory.SetCapacity(0)
			require.NoError(t, r.PersistDelete(t.Context(), 0))
			err := r.PersistDelete(t.Context(), key)
			requireReadError(t, r, key, ErrDeleted)
			recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
			if key == unusedKey {
				require.ErrorIs(t, err, ErrNoRecord)
				requireReadError(t, recovered, key, ErrNotFound)
			} else {
				require.NoError(t, err)
				requireReadError(t, recovered, key, ErrDeleted)
			}
		})
	}
}

func TestRetainedFileOutlastsItsDurableTombstone(t *testing.T) {
	for _, size := range []int{100 << 10, MaxAppendSize + 100} {
		synctest.Test(t, func(t *testing.T) {
			const key = 200
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			storeFiles(t, r, key, 100)
			content := mustStore(t, r, key, size)
			time.Sleep(3 * journalPeriod) // The journal is removed.
			memory.SetCapacity(0)
			r.RetainFile(key)
			require.NoError(t, r.PersistDelete(t.Context(), key))
			requireReadError(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), key, ErrDeleted)
			for _, capacity := range []int64{0, 1 << 30} {
				memory.SetCapacity(capacity)
				require.Error(t, r.Compact(t.Context(), nil))
				require.NoError(t, checkFile(r, key, content))
			}
			r.ReleaseFile(key)
			requireReadError(t, r, key, ErrDeleted)
			require.NoError(t, r.Compact(t.Context(), nil))
			require.Less(t, r.GetStats().SizeBytes, int64(size))
		})
	}
}

func TestFullDiskOpensWithAJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		synced := mustStore(t, r, 100, 100)
		openJournal(t, r.disk)
		journaled := storeFiles(t, r, 10, 5000)
		crashed := crashClone(memory, vfs.DropUnsynced)
		crashed.SetCapacity(0)
		r = openReplica(t, crashed)
		require.NoError(t, checkFile(r, 100, synced))
		require.Error(t, r.disk.CheckJournalsReplayed())
		crashed.SetCapacity(1 << 30)
		time.Sleep(time.Minute)
		require.NoError(t, r.disk.CheckJournalsReplayed())
		requireFiles(t, r, journaled)
	})
}

// The log has no room for the tombstone, so a crash between the block and the header of the index leaves no tail to replay.
func TestListingCorrectsTheTotalsOfAnInterruptedCheckpointOnAFullDisk(t *testing.T) {
	for writeCount := 1; writeCount <= 3; writeCount++ {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			storeFiles(t, r, 200, sectorSize-fixedHeaderSize-checksumSize)
			require.NoError(t, r.syncCheckpoint())
			time.Sleep(3 * journalPeriod) // The journal is removed.
			memory.SetCapacity(0)
			require.NoError(t, r.Delete([]uint32{5}))
			remainingCount := writeCount
			memory.SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationWrite {
					if remainingCount--; remainingCount < 0 {
						return syscall.EIO
					}
				}
				return nil
			})
			_ = r.checkpoint() // The hook may interrupt it.
			recovered := openReplica(t, crashClone(memory, vfs.KeepUnsynced))
			stored, _, err := recovered.ListKeys()
			require.NoError(t, err)
			require.Equal(t, stored.Count(), recovered.GetStats().FileCount)
		})
	}
}

func TestDeletesOnAFullDiskLeaveNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, unusedKey = 200, 200
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		files := storeFiles(t, r, fileCount, 100)
		time.Sleep(3 * journalPeriod) // The journal is removed.
		memory.SetCapacity(0)
		var syncCount atomic.Int32
		resumed := make(chan struct{})
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				syncCount.Add(1)
				<-resumed
			}
			return nil
		})
		keys := []uint32{unusedKey}
		for key := range uint32(fileCount / 2) {
			keys = append(keys, key)
			delete(files, key)
		}
		result := make(chan error)
		go func() { result <- r.PersistDelete(t.Context(), keys...) }()
		synctest.Wait()

		abandoned, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, r.PersistDelete(abandoned, fileCount-1), context.DeadlineExceeded)

		close(resumed)
		require.ErrorIs(t, <-result, ErrNoRecord)
		require.Less(t, syncCount.Load(), int32(10), "the keys share their syncs")
		recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
		for _, key := range keys[1:] {
			requireReadError(t, recovered, key, ErrDeleted)
		}
		requireFiles(t, recovered, files)
	})
}

func TestWaitingDeletesOnAFullDiskShareTheirSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, unusedKey = 200, 200
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		storeFiles(t, r, fileCount, 100)
		time.Sleep(3 * journalPeriod) // The journal is removed.
		memory.SetCapacity(0)
		var syncCount atomic.Int32
		resumed := make(chan struct{})
		memory.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				syncCount.Add(1)
				<-resumed
			}
			return nil
		})
		results := make([]error, unusedKey+1)
		for key := range uint32(len(results)) {
			go func() { results[key] = r.PersistDelete(t.Context(), key) }()
			synctest.Wait()
		}
		close(resumed)
		synctest.Wait()
		require.Less(t, syncCount.Load(), int32(20))
		require.ErrorIs(t, results[unusedKey], ErrNoRecord)
		recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
		for key := range uint32(fileCount) {
			require.NoError(t, results[key])
			requireReadError(t, recovered, key, ErrDeleted)
		}
	})
}
