package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/vfs"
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
		crashed.SetCapacity(1 << 30)
		time.Sleep(6 * time.Second)
		require.NoError(t, r.disk.CheckJournalsReplayed())
		requireFiles(t, r, journaled)
	})
}
