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
	require.NoError(t, r.DiscardCopies([]uint32{2000}))
	require.True(t, hasContent(t, memory, testDirectory, discarded))
	require.EqualValues(t, 1, r.GetStats().GarbageBytes, "the test needs garbage that the space for tombstones exceeds")
	require.True(t, r.MayHaveGarbage())
	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, r.MayHaveGarbage())
	require.False(t, hasContent(t, memory, testDirectory, discarded))
}

func TestHolesInALiveFileDoNotHideGarbage(t *testing.T) {
	const zeroLength = 64 << 10
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := map[uint32][]byte{0: make([]byte, zeroLength)}
	_, err := storeFile(r, Upload{Key: 0}, files[0])
	require.NoError(t, err)
	deleted := mustStore(t, r, 1, 1000)
	require.NoError(t, r.Disk().Close())
	// "cp --sparse=always" does this.
	file, err := memory.OpenFile(filepath.Join(testDirectory, formatSegmentName(r.ID(), 1, segmentSuffix)), 0)
	require.NoError(t, err)
	require.NoError(t, file.PunchHole(vfs.PageSize, zeroLength-vfs.PageSize))
	require.NoError(t, file.Close())

	r = openReplica(t, memory)
	require.Zero(t, r.GetStats().GarbageBytes)
	require.NoError(t, r.Delete([]uint32{1}))
	require.True(t, hasContent(t, memory, testDirectory, deleted))
	require.Positive(t, r.GetStats().GarbageBytes)
	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, hasContent(t, memory, testDirectory, deleted))
	require.Zero(t, r.GetStats().GarbageBytes)
	requireFiles(t, r, files)
}

func hasContent(t *testing.T, system vfs.FS, directory string, expected []byte) bool {
	names, err := system.ReadDir(directory)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		content, _ := vfs.ReadFile(system, filepath.Join(directory, name))
		return bytes.Contains(content, expected)
	})
}

func TestTombstonesThatAFullDiskRefusedDoNotHideGarbage(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	deleted := mustStore(t, r, 0, 40)
	keys := make([]uint32, 5000)
	for index := range keys {
		keys[index] = uint32(index)
	}
	memory.SetCapacity(0)
	r.disk.space.uncheckedBytes = 0 // The next reservation measures the disk.
	require.NoError(t, r.Delete(keys))
	require.True(t, hasContent(t, memory, testDirectory, deleted))
	require.Positive(t, r.GetStats().GarbageBytes)

	memory.SetCapacity(1 << 30)
	require.NoError(t, r.Compact(t.Context(), nil))
	require.False(t, hasContent(t, memory, testDirectory, deleted))
	require.Zero(t, r.GetStats().GarbageBytes)
}
