package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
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
				require.NoError(t, r.PersistDelete(key))
				delete(files, key)
				recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
				requireReadError(t, recovered, key, ErrDeleted)
				requireFiles(t, recovered, files)
			}
		})
	}
}

// A replica that gets an error from PersistDelete does not count toward the 202 of the delete.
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
			require.NoError(t, r.PersistDelete(0))
			err := r.PersistDelete(key)
			requireReadError(t, r, key, ErrDeleted)
			knownbug.ExpectFailure(t, "A delete can get 503 on two completely full disks", func(t require.TestingT) { require.NotErrorIs(t, err, ErrNoSpace) })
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
