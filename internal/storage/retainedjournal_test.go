package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/vfs"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestJournalIsReplayedSoonAfterSpaceIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		mustStore(t, r, 100, 100)
		openJournal(t, r.disk)
		journaled := storeFiles(t, r, 10, 5000)
		crashed := crashClone(memory, vfs.DropUnsynced)
		crashed.SetCapacity(0)
		r = openReplica(t, crashed)
		time.Sleep(10 * time.Minute)
		require.Error(t, r.disk.CheckJournalsReplayed())
		knownbug.ExpectFailure(t, "After a power loss, a full disk cannot serve its last small files", func(t require.TestingT) {
			for key := range journaled {
				_, err := r.Stat(key)
				require.NoError(t, err)
			}
		})
		crashed.SetCapacity(1 << 30)
		time.Sleep(6 * time.Second)
		require.NoError(t, r.disk.CheckJournalsReplayed())
		requireFiles(t, r, journaled)
	})
}
