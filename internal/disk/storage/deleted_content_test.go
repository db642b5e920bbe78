package storage

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestExpiredJournalOfABusyDiskHasNoEarlierContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		options := makeOptions(memory)
		options.CapacityBytes = 1 << 30
		r, nextKey := openReplicaWith(t, options), uint32(0)
		storeForThreeSeconds := func() (lastContent []byte) {
			for range 6 * minJournalBatchCount {
				lastContent, nextKey = mustStore(t, r, nextKey, 100), nextKey+1
				time.Sleep(time.Second / (2 * minJournalBatchCount))
			}
			return lastContent
		}
		isJournaled := func(content []byte) bool {
			journaled, err := vfs.ReadFile(memory, testJournalPath)
			require.NoError(t, err)
			return bytes.Contains(journaled, content)
		}
		earlier, result := storeForThreeSeconds(), make(chan error, 1)
		require.True(t, isJournaled(earlier))
		go func() { result <- r.Disk().ExpireJournal(t.Context()) }()
		require.True(t, isJournaled(storeForThreeSeconds()))
		require.False(t, isJournaled(earlier))
		require.Len(t, result, 1)
		require.NoError(t, <-result)
	})
}
