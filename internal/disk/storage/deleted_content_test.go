package storage

import (
	"bytes"
	"path/filepath"
	"slices"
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

func TestTombstonesOfTheIndexDoNotHideADiscardedFile(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	var deletedKeys []uint32
	for key := range uint32(2000) {
		mustStore(t, r, key, 1)
		if key%20 == 0 {
			deletedKeys = append(deletedKeys, key)
		}
	}
	discarded := mustStore(t, r, 2000, 40)
	require.NoError(t, r.Delete(deletedKeys))
	r.ReleaseTombstones()
	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, r.MayHaveGarbage())

	memory = crashClone(memory, vfs.KeepUnsynced)
	r = openReplica(t, memory)
	hasContent := func() bool {
		names, err := memory.ReadDir(r.Disk().Directory())
		require.NoError(t, err)
		return slices.ContainsFunc(names, func(name string) bool {
			content, _ := vfs.ReadFile(memory, filepath.Join(r.Disk().Directory(), name))
			return bytes.Contains(content, discarded)
		})
	}
	require.NoError(t, r.DiscardCopies([]uint32{2000}))
	require.True(t, hasContent())
	require.Zero(t, r.GetStats().GarbageBytes, "the test needs garbage that the statistics hide")
	require.True(t, r.MayHaveGarbage())
	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, r.MayHaveGarbage())
	require.False(t, hasContent())
}
