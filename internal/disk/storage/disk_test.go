package storage

import (
	"bytes"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const identityPath, identityCopyPath = testDirectory + "/" + identityFileName, testDirectory + "/" + identityCopyName

func TestOpenDiskChecksIdentity(t *testing.T) {
	memory := vfs.NewMemory(1)
	disk := openReplica(t, memory).Disk()
	_, err := OpenDisk(makeOptions(memory))
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, disk.Close())

	options := makeOptions(memory)
	options.ClusterID = "other"
	_, err = OpenDisk(options)
	require.ErrorContains(t, err, `belongs to cluster "test", not to "other"`)

	for version, message := range map[string]string{"4": "format version 4 is newer", "1": "format version 1 is older"} {
		clone := memory.Clone()
		for _, path := range []string{identityPath, identityCopyPath} {
			editFile(t, clone, path, func([]byte) []byte { return []byte(`{"format_version":` + version + `}`) })
		}
		_, err = OpenDisk(makeOptions(clone))
		require.ErrorContains(t, err, message)
	}
	require.Equal(t, disk.ID(), openReplica(t, memory).Disk().ID())
	require.NotEqual(t, disk.ID(), openReplica(t, vfs.NewMemory(1)).Disk().ID(), "a wiped disk is a new disk")
}

func TestDamagedIdentityIsRestored(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	content := mustStore(t, r, 1, 100)
	require.NoError(t, r.Disk().Close())
	replace := func(original, replacement string) func(*vfs.Memory, string) {
		return func(clone *vfs.Memory, path string) {
			editFile(t, clone, path, func(text []byte) []byte { return bytes.Replace(text, []byte(original), []byte(replacement), 1) })
		}
	}
	for _, damage := range []func(*vfs.Memory, string){
		replace(`"format_version":2`, `"format_version":3`), replace(`"salt":"`, `"salt":"-`), replace(`"test"`, `"tesu"`),
		func(clone *vfs.Memory, path string) { require.NoError(t, clone.Remove(path)) },
	} {
		clone := memory.Clone()
		for _, paths := range [][]string{{identityPath}, {identityCopyPath}, {identityPath, identityCopyPath}} {
			for _, path := range paths {
				damage(clone, path)
			}
			options := makeOptions(clone)
			options.ClusterID = "other"
			_, err := OpenDisk(options)
			require.ErrorContains(t, err, "the disk belongs to")

			restored := openReplica(t, clone)
			require.Equal(t, r.Disk().ID(), restored.Disk().ID())
			require.NoError(t, errors.Join(checkFile(restored, 1, content), restored.Disk().Close()))
		}
	}
}

func TestDiskWithoutAnyIdentityStartsAsANewOne(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	content := mustStore(t, r, 1, 100)
	require.NoError(t, r.Disk().Close())
	for _, path := range []string{identityPath, identityCopyPath, testIndexPath} {
		editFile(t, memory, path, func(content []byte) []byte { return make([]byte, len(content)) })
	}
	states := []*vfs.Memory{memory.Clone()}
	memory.SetHook(func(vfs.Operation, string) error {
		states = append(states, crashClone(memory, vfs.TearUnsynced))
		return nil
	})
	_, err := OpenDisk(makeOptions(memory))
	require.NoError(t, err)
	for _, state := range states {
		disk, err := OpenDisk(makeOptions(state))
		require.NoError(t, err)
		require.NotEqual(t, r.Disk().ID(), disk.ID())
		require.Empty(t, disk.ListReplicas())
		orphan, err := vfs.ReadFile(state, testSegmentPath+orphanSuffix)
		require.NoError(t, err)
		require.True(t, bytes.Contains(orphan, content))
	}
}

func TestFailedSyncTakesOnlyItsDiskOutOfService(t *testing.T) {
	memory := vfs.NewMemory(1)
	options := makeOptions(memory)
	failing := openReplicaWith(t, options)
	options.Directory = "/other"
	working := openReplicaWith(t, options)
	saved := mustStore(t, failing, 1, 100)

	syncCount := 0
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationSync && name == testSegmentPath {
			syncCount++
			return syscall.EIO
		}
		return nil
	})
	for key := uint32(2); key < 5; key++ {
		_, err := failing.Append(Upload{Key: key}, []byte("never durable"))
		require.ErrorIs(t, err, ErrDiskFailed)
	}
	require.ErrorIs(t, failing.Disk().Err(), syscall.EIO)
	requireReadError(t, failing, 1, ErrDiskFailed)
	require.ErrorIs(t, failing.Disk().Close(), ErrDiskFailed)
	require.Equal(t, 1, syncCount, "a failed sync must not be retried")
	require.NoError(t, checkFile(working, 1, mustStore(t, working, 1, 100)))

	// The page cache still has the record that the device never got.
	memory.SetHook(nil)
	reopened := openReplica(t, memory)
	require.NoError(t, checkFile(reopened, 1, saved))
	requireReadError(t, reopened, 2, ErrNotFound)
}

func TestManyReplicasNeedFewFilesAndSyncs(t *testing.T) {
	memory := vfs.NewMemory(1)
	system := &countingFS{FS: memory}
	options := makeOptions(system)
	options.MaxOpenFiles, options.DisableJournal = 8, true
	disk := openReplicaWith(t, options).Disk()
	counts := map[vfs.Operation]int{}
	memory.SetHook(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	for volume := range uint32(200) {
		_, err := disk.CreateReplica(ReplicaID{Volume: 100 + volume})
		require.NoError(t, err)
	}
	require.Zero(t, counts[vfs.OperationSync]+counts[vfs.OperationSyncDir])
	for _, r := range disk.ListReplicas() {
		require.NoError(t, checkFile(r, 1, mustStore(t, r, 1, 100)))
	}
	require.Equal(t, 1, counts[vfs.OperationSyncDir])
	require.Equal(t, 201, counts[vfs.OperationSync])
	require.LessOrEqual(t, system.maxOpenCount.Load(), int64(options.MaxOpenFiles+1))
	memory.SetHook(nil)
	require.NoError(t, disk.Close())
	require.Zero(t, system.openCount.Load())
}

func TestEraseFreesEverything(t *testing.T) {
	memory := vfs.NewMemory(1)
	options := makeOptions(memory)
	options.CapacityBytes = 64 << 20
	r := openReplicaWith(t, options)
	empty := r.Disk().GetSpace()
	mustStore(t, r, 1, 2*chunkRecordSize)
	require.NoError(t, r.checkpoint())
	require.Equal(t, empty.FreeBytes-r.GetStats().SizeBytes, r.Disk().GetSpace().FreeBytes)
	reader, err := r.Open(1)
	require.NoError(t, err)
	defer reader.Close()

	require.NoError(t, r.Erase())
	require.NoError(t, r.Erase())
	require.Equal(t, empty, r.Disk().GetSpace())
	require.Empty(t, r.Disk().ListReplicas())
	_, err = reader.Next(0, 10)
	require.ErrorIs(t, err, ErrClosed)
	_, err = storeFile(r, Upload{Key: 2}, make([]byte, 2*chunkRecordSize))
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorIs(t, r.Compact(t.Context(), nil), ErrClosed)
	names, err := memory.ReadDir(testDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{identityCopyName, identityFileName, lockFileName}, names)
}

func TestIdleReplicaIsCheckpointed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t, vfs.NewMemory(1))
		content := mustStore(t, r, 1, 100)
		time.Sleep(checkpointDelay)
		synctest.Wait()
		require.Nil(t, r.recentEntries)
		require.Nil(t, r.checkpointTimer, "an idle replica must not wake up")
		require.NoError(t, checkFile(r, 1, content))
	})
}

// fillReplica stores fileCount files of size bytes under the keys from firstKey on.
func fillReplica(t testing.TB, r *ReplicaStore, firstKey, fileCount uint32, size int) {
	t.Helper()
	content := makeContent(0, size)
	var pending sync.WaitGroup
	for key := firstKey; key < firstKey+fileCount; key++ {
		pending.Add(1)
		r.StartAppend(Upload{Key: key}, [][]byte{content}, func(_ FileInfo, err error) {
			if err != nil {
				t.Error(err)
			}
			pending.Done()
		})
		if key%4096 == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second cycle empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestMemoryAndStartupReadsAreUnderOneBytePerFile(t *testing.T) {
	const fileCount = 200_000
	system := &countingFS{FS: vfs.OS{}}
	options := makeOptions(system)
	options.Directory = t.TempDir()
	r := openReplicaWith(t, options)
	before := measureHeap()
	fillReplica(t, r, 0, fileCount, 16)
	require.NoError(t, r.checkpoint())
	require.Less(t, measureHeap()-before, int64(fileCount), "more than one byte per file")

	require.NoError(t, r.Disk().Close())
	system.readBytes.Store(0)
	r = openReplicaWith(t, options)
	require.Less(t, system.readBytes.Load(), int64(fileCount/4), "more than the directory of the index")
	require.Equal(t, fileCount, r.GetStats().FileCount)
	require.NoError(t, checkFile(r, fileCount-1, makeContent(0, 16)))
}

// Whether a disk has its journal depends on the timing of its batches, so the journal must keep no memory between two frames.
func TestJournalKeepsNoMemoryBetweenFrames(t *testing.T) {
	options := makeOptions(vfs.OS{})
	options.Directory = t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := openReplicaWith(t, options)
		before := measureHeap()
		openJournal(t, r.disk)
		fillReplica(t, r, 0, 20_000, 16)
		mustStore(t, r, 20_000, 16)
		require.NoError(t, r.checkpoint())
		synctest.Wait()
		require.Less(t, measureHeap()-before, int64(200_000))
	})
}
