package storage

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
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
		for key, expected := range journaled {
			reader := r.OpenJournaledFile(key)
			require.NotNil(t, reader)
			content, err := io.ReadAll(io.NewSectionReader(reader, 0, reader.Info().Size))
			require.NoError(t, err)
			require.Equal(t, expected, content)
			require.NoError(t, reader.Close())
		}
		crashed.SetCapacity(1 << 30)
		time.Sleep(6 * time.Second)
		require.NoError(t, r.disk.CheckJournalsReplayed())
		requireFiles(t, r, journaled)
		for key := range journaled {
			require.Nil(t, r.OpenJournaledFile(key))
		}
	})
}

// Retained journals have no order, so a second one could let a failed upload win over the saved one.
func TestNoJournalOpensWhileOneIsRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		r := openReplica(t, memory)
		mustStore(t, r, 100, 100)
		openJournal(t, r.disk)
		storeFiles(t, r, 10, 5000)
		crashed := crashClone(memory, vfs.DropUnsynced)
		crashed.SetCapacity(0)
		r = openReplica(t, crashed)
		time.Sleep(time.Minute)
		crashed.SetCapacity(1 << 30)
		for _, isReplayed := range []bool{false, true} {
			for range minJournalBatchCount {
				r.disk.journal.countBatch()
			}
			synctest.Wait()
			require.Equal(t, isReplayed, r.disk.CheckJournalsReplayed() == nil)
			require.Equal(t, isReplayed, hasJournal(crashed))
			time.Sleep(6 * time.Second)
		}
	})
}
