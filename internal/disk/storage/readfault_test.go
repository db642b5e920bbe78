package storage

import (
	"bytes"
	"context"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// badRange is a range of bytes of the files whose path has the prefix.
type badRange struct {
	prefix     string
	start, end int64
}

// badRangeFS fails the reads of a range and, like the page cache, the writes of a part of one of its pages.
type badRangeFS struct {
	*vfs.Memory
	fault atomic.Pointer[badRange]
}

type badRangeFile struct {
	vfs.File
	system *badRangeFS
	path   string
}

func newBadRangeFS(memory *vfs.Memory, fault *badRange) *badRangeFS {
	system := &badRangeFS{Memory: memory}
	system.fault.Store(fault)
	return system
}

func (b *badRangeFS) OpenFile(path string, flags int) (vfs.File, error) {
	file, err := b.Memory.OpenFile(path, flags)
	return badRangeFile{file, b, path}, err
}

func (f badRangeFile) overlapsFault(start, end int64) bool {
	fault := f.system.fault.Load()
	return fault != nil && strings.HasPrefix(f.path, fault.prefix) && !strings.HasSuffix(f.path, vfs.TemporarySuffix) && start < fault.end && end > fault.start
}

func (f badRangeFile) ReadAt(output []byte, offset int64) (int, error) {
	if f.overlapsFault(offset, offset+int64(len(output))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(output, offset)
}

func (f badRangeFile) WriteVectorAt(buffers [][]byte, offset int64) error {
	if offset%vfs.PageSize != 0 && f.overlapsFault(offset, offset+1) {
		return syscall.EIO
	}
	return f.File.WriteVectorAt(buffers, offset)
}

func storeFiles(t *testing.T, r *ReplicaStore, fileCount uint32, size int) map[uint32][]byte {
	files := map[uint32][]byte{}
	for key := range fileCount {
		files[key] = mustStore(t, r, key, size)
	}
	return files
}

func countStoredKeys(t *testing.T, r *ReplicaStore) int {
	stored, _, err := r.ListKeys()
	require.NoError(t, err)
	return stored.Count()
}

func TestTransientReadFaultLosesNoFile(t *testing.T) {
	allFiles := &badRange{"/disk/7-2.", 0, math.MaxInt64}
	for name, test := range map[string]struct {
		fault                   *badRange
		isCheckpointed, isStart bool
	}{
		"replay":                {&badRange{testSegmentPath, 0, math.MaxInt64}, false, true},
		"replay of the middle":  {&badRange{testSegmentPath, 8192, 12288}, false, true},
		"rebuild at a start":    {allFiles, true, true},
		"rebuild while serving": {allFiles, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			system := newBadRangeFS(vfs.NewMemory(1), nil)
			r := openReplica(t, system)
			files := storeFiles(t, r, 40, 3000)
			if test.isCheckpointed {
				require.NoError(t, r.saveCheckpoint())
			}
			if system.fault.Store(test.fault); test.isStart {
				system = newBadRangeFS(crashClone(system.Memory, vfs.KeepUnsynced), test.fault)
				r = openReplica(t, system)
			}
			require.Less(t, countStoredKeys(t, r), len(files))
			requireReadError(t, r, 3, ErrUnreadable)
			_, err := r.Append(Upload{Key: 3}, []byte("other content"))
			require.ErrorIs(t, err, ErrUnreadable)
			require.ErrorIs(t, r.Compact(t.Context(), nil), ErrUnreadable)
			require.NoError(t, r.saveCheckpoint())
			requireFiles(t, openReplica(t, crashClone(system.Memory, vfs.DropUnsynced)), files)

			system.fault.Store(nil)
			require.NoError(t, r.Compact(t.Context(), nil))
			requireFiles(t, r, files)
			require.Equal(t, len(files), r.GetStats().FileCount)
		})
	}
}

func TestBadSectorInAReplayCostsOnlyItsFiles(t *testing.T) {
	const recordLength = vfs.PageSize / 2
	memory := vfs.NewMemory(1)
	files := storeFiles(t, openReplica(t, memory), 10, recordLength-fixedHeaderSize-checksumSize)
	for page := range int64(5) {
		system := newBadRangeFS(crashClone(memory, vfs.KeepUnsynced), &badRange{testSegmentPath, page * vfs.PageSize, (page + 1) * vfs.PageSize})
		r := openReplica(t, system)
		require.Equal(t, len(files)-2, countStoredKeys(t, r))
		for _, key := range []uint32{uint32(2 * page), uint32(2*page + 1)} {
			_, err := storeFile(r, Upload{Key: key, Mode: Replace}, files[key])
			require.NoError(t, err)
		}
		require.NoError(t, r.ReleaseUnscannedRanges())
		mustStore(t, r, 100, 100)
		require.NoError(t, r.Compact(t.Context(), nil))
		requireFiles(t, r, files)
	}
}

func TestBadSectorAtTheEndOfALogStartsASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := newBadRangeFS(vfs.NewMemory(1), nil)
		r := openReplica(t, system)
		files := storeFiles(t, r, 2, 3000)
		system.fault.Store(&badRange{testSegmentPath, vfs.PageSize, 2 * vfs.PageSize})
		_, err := r.Append(Upload{Key: 2}, []byte("refused"))
		require.ErrorIs(t, err, ErrUnreadable)
		synctest.Wait()
		files[2] = mustStore(t, r, 2, 100)
		system.fault.Store(nil)
		requireFiles(t, r, files)
		requireFiles(t, openReplica(t, crashClone(system.Memory, vfs.DropUnsynced)), files)
	})
}

func TestJournalIsKeptUntilItsFilesAreInTheLog(t *testing.T) {
	for _, path := range []string{testDirectory + "/" + journalFileName, testSegmentPath} {
		synctest.Test(t, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			first := mustStore(t, r, 100, 100)
			openJournal(t, r.disk)
			files := storeFiles(t, r, 10, 100)
			content, err := vfs.ReadFile(memory, path)
			require.NoError(t, err)
			start := alignDown(int64(bytes.Index(content, files[3])))
			system := newBadRangeFS(crashClone(memory, vfs.DropUnsynced), &badRange{path, start, start + vfs.PageSize})
			r = openReplica(t, system)
			require.NoError(t, checkFile(r, 4, files[4]))
			time.Sleep(time.Minute)

			system.fault.Store(nil)
			time.Sleep(time.Minute)
			files[100] = first
			require.Equal(t, len(files), countStoredKeys(t, r))
			requireFiles(t, r, files)
			names, err := system.ReadDir(testDirectory)
			require.NoError(t, err)
			require.NotContains(t, strings.Join(names, " "), journalFileName)
		})
	}
}

func TestCorruptBlockOfTheLastRecordKeepsItsOtherBlocks(t *testing.T) {
	memory := vfs.NewMemory(1)
	content := mustStore(t, openReplica(t, memory), 1, 200<<10)
	crashed := crashClone(memory, vfs.KeepUnsynced)
	flipByte(t, crashed, testSegmentPath, content[:16], 0)
	r := openReplica(t, crashed)
	requireReadError(t, r, 1, ErrCorrupt)
	reader, err := r.Open(1)
	require.NoError(t, err)
	defer reader.Close()
	rest, err := reader.Next(blockSize, int64(len(content)))
	require.NoError(t, err)
	require.Equal(t, content[blockSize:], rest)
}

func TestReplayDoesNotRestoreARefusedUpload(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSyncDir {
			return syscall.EMFILE
		}
		return nil
	})
	_, err := r.Append(Upload{Key: 1}, []byte("refused"))
	require.ErrorIs(t, err, syscall.EMFILE)
	memory.SetHook(nil)
	saved := mustStore(t, r, 2, 100)
	recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced))
	requireReadError(t, recovered, 1, ErrNotFound)
	require.NoError(t, checkFile(recovered, 2, saved))
}

func TestReplayDoesNotRestoreADiscardedFile(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	files := storeFiles(t, r, 3, 4096)
	require.NoError(t, r.saveCheckpoint())
	require.NoError(t, memory.SyncDir(testDirectory))
	require.NoError(t, r.Discard([]uint32{1}))
	delete(files, 1)
	for _, isIndexLost := range []bool{false, true} {
		crashed := crashClone(memory, vfs.DropUnsynced)
		if isIndexLost {
			require.NoError(t, crashed.Remove(testIndexPath))
		}
		recovered := openReplica(t, crashed)
		requireReadError(t, recovered, 1, ErrNotFound)
		requireFiles(t, recovered, files)
	}
}

func TestFileStaysOpenUntilItsWritesAreSynced(t *testing.T) {
	options := makeOptions(vfs.NewMemory(1))
	options.MaxOpenFiles = 1
	disk := openReplicaWith(t, options).disk
	written := disk.newCachedFile("written")
	require.NoError(t, written.create())
	require.NoError(t, written.writeAt(0, []byte("content")))
	require.NoError(t, disk.newCachedFile("second").create())
	require.NotNil(t, written.file)
	require.NoError(t, written.sync())
	require.NoError(t, disk.newCachedFile("third").create())
	require.Nil(t, written.file)
}

func TestReplayIndexesAFileWithAnUnreadableBlock(t *testing.T) {
	memory := vfs.NewMemory(1)
	content := mustStore(t, openReplica(t, memory), 1, 100_000)
	r := openReplica(t, newBadRangeFS(crashClone(memory, vfs.KeepUnsynced), &badRange{testSegmentPath, 12 * vfs.PageSize, 13 * vfs.PageSize}))
	reader, err := r.Open(1)
	require.NoError(t, err)
	defer reader.Close()
	block, err := reader.NextBlock(0, 100)
	require.NoError(t, err)
	require.Equal(t, content[:100], block)
	mustStore(t, r, 2, 100)
}

func (f badRangeFile) StartWriteback(_, length int64) error {
	if length < 0 {
		return syscall.EINVAL
	}
	return nil
}

func TestCompactionContinuesAfterABadSectorHasStartedASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t, newBadRangeFS(vfs.NewMemory(1), nil))
		files, stepCount := storeFiles(t, r, 10, 200_000), 0
		require.NoError(t, r.Compact(t.Context(), func(context.Context, int) error {
			if stepCount++; stepCount == 4 {
				r.abandonLastSegment()
				synctest.Wait()
			}
			return nil
		}))
		requireFiles(t, r, files)
	})
}

func TestUnreadableRecordDoesNotKeepAFullDiskFull(t *testing.T) {
	system := newBadRangeFS(vfs.NewMemory(1), nil)
	system.SetCapacity(8 << 20)
	r := openReplica(t, system)
	files := fillDisk(t, r, 1<<20)
	require.NoError(t, r.Delete([]uint32{1, 2}))
	system.fault.Store(&badRange{testSegmentPath, 0, 1})
	require.ErrorIs(t, r.Compact(t.Context(), nil), ErrUnreadable)
	_, err := storeFile(r, Upload{Key: 0, Mode: Replace}, files[0])
	require.NoError(t, err)
	delete(files, 1)
	delete(files, 2)
	requireFiles(t, r, files)
}
