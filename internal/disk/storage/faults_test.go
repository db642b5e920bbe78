package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

const (
	// maxErrno is Linux's highest.
	maxErrno = 133
	// hangErrno stands for a call that returns only after the disk has been declared failed.
	hangErrno = syscall.Errno(0)
)

// faultRun takes a disk through every operation, while one file system call fails.
type faultRun struct {
	*vfs.Memory
	t             *testing.T
	description   atomic.Value // of the fault, once it is injected
	guard         atomic.Pointer[diskguard.Guard]
	replica       atomic.Pointer[ReplicaStore]
	openFileCount atomic.Int64
	// acknowledged has the files that were stored, and that no delete was attempted for.
	acknowledged map[uint32][]byte
	// isPunched is set if PunchGarbage has succeeded.
	isPunched bool
}

type countedFile struct {
	vfs.File
	run *faultRun
}

func (run *faultRun) OpenFile(name string, flags int) (vfs.File, error) {
	file, err := run.Memory.OpenFile(name, flags)
	if err != nil {
		return nil, err
	}
	run.openFileCount.Add(1)
	return countedFile{file, run}, nil
}

func (f countedFile) Close() error {
	f.run.openFileCount.Add(-1)
	return f.File.Close()
}

// runProcess opens the disk, calls work if that succeeds, and closes the disk.
func (run *faultRun) runProcess(work func(*ReplicaStore)) {
	options := makeOptions(run)
	options.Guard = diskguard.New(run, testDirectory)
	run.guard.Store(options.Guard)
	disk, err := OpenDisk(options)
	if err != nil {
		return
	}
	defer disk.Close()
	if r, err := disk.CreateReplica(testReplicaID); err == nil {
		run.replica.Store(r)
		work(r)
	}
}

var makeFaultContents = sync.OnceValue(func() [][]byte {
	return [][]byte{makeContent(0, 100), makeContent(1, 9000), makeContent(2, 100), makeContent(3, 300<<10), makeContent(4, 100),
		makeContent(5, 300<<10), makeContent(6, 100)}
})

func (run *faultRun) storeFile(r *ReplicaStore, key uint32) {
	content := makeFaultContents()[key]
	w := r.NewWriter()
	defer w.Close()
	if _, err := io.Copy(w, bytes.NewReader(content)); err != nil {
		return
	}
	if _, err := w.Commit(Upload{Key: key}); err == nil {
		run.acknowledged[key] = content
	}
}

func (run *faultRun) readFiles(r *ReplicaStore) {
	for key, expected := range makeFaultContents() {
		if run.acknowledged[uint32(key)] != nil {
			content, err := readFile(r, uint32(key))
			assert.False(run.t, errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) || err == nil && !bytes.Equal(content, expected),
				"%v: key %d has a wrong answer: %v", run.description.Load(), key, err)
		}
	}
}

// runWorkload ignores errors. What matters is which stores were acknowledged.
func (run *faultRun) runWorkload() {
	throttle := func(context.Context, int) error { return nil }
	run.runProcess(func(r *ReplicaStore) {
		run.storeFile(r, 2)
		run.storeFile(r, 3)
		r.disk.journal.open()
		run.storeFile(r, 4)
		delete(run.acknowledged, 1)
		_ = r.Delete([]uint32{1})
		_ = r.checkpoint()
		run.readFiles(r)
		stored, _, _ := r.ListKeys()
		_ = r.Scrub(run.t.Context(), stored, throttle, func(uint32, error) {})
		_ = r.Compact(run.t.Context(), throttle)
		run.readFiles(r)
		// Key 5 has chunks, and the record of key 6 is smaller than a page.
		for _, key := range []uint32{5, 6} {
			run.storeFile(r, key)
			delete(run.acknowledged, key)
		}
		r.ReleaseTombstones()
		_ = r.Delete([]uint32{5, 6})
		run.isPunched = r.PunchGarbage(run.t.Context(), throttle) == nil
		run.readFiles(r)
		if other, err := r.disk.CreateReplica(ReplicaID{Volume: 8, Replica: 1}); err == nil {
			_ = other.Erase()
		}
	})
}

// injectFault fails the call numbered faultIndex on a copy of initial. It returns false if there were fewer calls.
func injectFault(t *testing.T, initial *vfs.Memory, faultIndex int64, errno syscall.Errno) bool {
	run := &faultRun{Memory: initial.Clone(), t: t, acknowledged: map[uint32][]byte{0: makeFaultContents()[0], 1: makeFaultContents()[1]}}
	var callCount atomic.Int64
	var isRead atomic.Bool
	run.SetHook(func(operation vfs.Operation, name string) error {
		if callCount.Add(1)-1 != faultIndex {
			return nil
		}
		run.description.Store(fmt.Sprintf("errno %d at call %d, %s %s", errno, faultIndex, operation, name))
		isRead.Store(operation == vfs.OperationRead)
		if errno != hangErrno {
			return errno
		}
		// What heartbeats and the change feed call must return while this call does not.
		if r := run.replica.Load(); r != nil {
			r.GetStats()
			r.TakeLossHint()
			r.StartDelete([]uint32{MaxKey})
		}
		_ = run.guard.Load().Fail(os.ErrDeadlineExceeded)
		return nil
	})
	run.runWorkload()
	description := run.description.Load()
	if areFilesClosed := func() bool { return run.openFileCount.Load() == 0 }; !areFilesClosed() { // A writeback may be in progress.
		require.Eventually(t, areFilesClosed, time.Minute, time.Millisecond, "%v: files are left open", description)
	}
	if description != nil && vfs.ClassifyError(errno) == vfs.ClassFault && !isRead.Load() {
		assert.Error(t, run.guard.Load().Err(), "%v: the disk is in service", description)
	}

	require.True(t, description != nil || run.isPunched, "PunchGarbage fails without a fault")

	disk, err := OpenDisk(makeOptions(crashClone(run.Memory, vfs.DropUnsynced)))
	require.NoError(t, err, description)
	defer disk.Close()
	r, err := disk.CreateReplica(testReplicaID)
	require.NoError(t, err, description)
	for key, content := range run.acknowledged {
		assert.NoError(t, checkFile(r, key, content), description)
	}
	return callCount.Load() > faultIndex // A writeback can take that call and set the description after the workload has ended.
}

// The package treats the errnos of one class alike, so by default each call gets one of each class, each that has a
// meaning of its own, and one of the others in turn. SMALTI_TEST_FULL_SIZE tests the whole product.
func TestEveryCallSurvivesEveryErrnoAndAHang(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	for key, content := range makeFaultContents()[:2] {
		_, err := r.Append(Upload{Key: uint32(key)}, content)
		require.NoError(t, err)
	}
	initial := crashClone(memory, vfs.KeepUnsynced) // Opening it replays the log.

	callIndex := int64(0)
	for ; injectFault(t, initial, callIndex, hangErrno); callIndex++ {
		errnos := []syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EMFILE, syscall.ENOENT, syscall.Errno(callIndex%maxErrno + 1)}
		if os.Getenv("SMALTI_TEST_FULL_SIZE") != "" {
			errnos = nil
			for errno := range syscall.Errno(maxErrno) {
				errnos = append(errnos, errno+1)
			}
		}
		for _, errno := range errnos {
			injectFault(t, initial, callIndex, errno)
		}
	}
	require.Greater(t, callIndex, int64(maxErrno), "some errnos were never injected")
}

func TestDiskOpensIfTheJournalNamesAMissingFile(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	mustStore(t, r, 1, 3<<20)
	r.disk.journal.open()
	mustStore(t, r, 2, 100)
	crashed := crashClone(memory, vfs.KeepUnsynced)
	require.NoError(t, crashed.Remove(testSegmentPath))
	r = openReplica(t, crashed)
	require.Zero(t, r.GetStats().FileCount)
	require.NoError(t, checkFile(r, 2, mustStore(t, r, 2, 100)))
}

func TestLostChunkFilePutsItsKeysAtRisk(t *testing.T) {
	for _, storeContent := range []storeFunction{mustStoreChunkRecords, mustStore} {
		memory := vfs.NewMemory(1)
		options := makeOptions(memory)
		r := openReplicaWith(t, options)
		for key, size := range []int{100, 3<<20 + 1, 1<<20 + 5000} {
			storeContent(t, r, uint32(key), size)
		}
		for _, expected := range [][]uint32{nil, {1, 2}} {
			require.NoError(t, r.disk.Close())
			if expected != nil {
				require.NoError(t, memory.Remove(testChunksPath))
			}
			r = openReplicaWith(t, options)
			keys, err := r.ListKeysAtRisk()
			require.NoError(t, err)
			require.Equal(t, expected, slices.Collect(keys.Keys()))
		}
	}
}
