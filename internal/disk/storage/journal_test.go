package storage

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const testJournalPath = testDirectory + "/" + journalFileName

// openJournal opens the journal of a disk, and keeps it open whatever the load.
func openJournal(t *testing.T, d *Disk) {
	t.Helper()
	d.journal.isBusy = true
	d.journal.open()
	require.NotNil(t, d.journal.ring)
	d.journal.timer.Stop()
	d.journal.ring.offset = 0
}

func hasJournal(system vfs.FS) bool {
	names, _ := system.ReadDir(testDirectory)
	return slices.Contains(names, journalFileName)
}

func TestJournalExistsOnlyWhileTheDiskIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		options := makeOptions(memory)
		options.CapacityBytes = 1 << 30
		r := openReplicaWith(t, options)
		emptyBytes := r.Disk().GetSpace().FreeBytes
		files := map[uint32][]byte{}
		storeAtRate := func(perSecond int) {
			for range 3 * perSecond {
				files[uint32(len(files))] = mustStore(t, r, uint32(len(files)), 100)
				time.Sleep(time.Second / time.Duration(perSecond))
			}
		}
		storeAtRate(minJournalBatchCount / 2)
		require.False(t, hasJournal(memory))
		storeAtRate(2 * minJournalBatchCount)
		require.True(t, hasJournal(memory))
		time.Sleep(3 * journalPeriod)
		require.False(t, hasJournal(memory))
		require.Equal(t, emptyBytes-r.GetStats().SizeBytes, r.Disk().GetSpace().FreeBytes)
		require.NoError(t, memory.SyncDir(testDirectory))
		requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)
	})
}

func TestReplicasShareOneJournalSync(t *testing.T) {
	memory := vfs.NewMemory(1)
	disk := openReplica(t, memory).Disk()
	for volume := range uint32(20) {
		_, err := disk.CreateReplica(ReplicaID{Volume: 100 + volume})
		require.NoError(t, err)
	}
	openJournal(t, disk)
	started, release, syncCount := blockNextSync(memory)
	var pending sync.WaitGroup
	for i, r := range disk.ListReplicas() {
		pending.Add(1)
		r.StartAppend(Upload{Key: 1}, [][]byte{[]byte(r.ID().String())}, func(FileInfo, error) { pending.Done() })
		if i == 0 {
			<-started
		}
	}
	release()
	pending.Wait()
	require.EqualValues(t, 2, syncCount.Load())

	recovered := openReplica(t, crashClone(memory, vfs.DropUnsynced)).Disk()
	require.Len(t, recovered.ListReplicas(), 21)
	for _, r := range recovered.ListReplicas() {
		require.NoError(t, checkFile(r, 1, []byte(r.ID().String())))
	}
}

// The log's syncs are held back, so the ring fills before a half is reclaimed.
func TestJournalIsReusedOnlyAfterItsLogsAreSynced(t *testing.T) {
	const fileSize = maxJournaledLength - 4096
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	openJournal(t, r.Disk())
	var isHolding atomic.Bool
	var journalSyncCount atomic.Int64
	release := make(chan struct{})
	isHolding.Store(true)
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationSync && name == testJournalPath {
			journalSyncCount.Add(1)
		} else if operation == vfs.OperationSync && strings.HasSuffix(name, segmentSuffix) && isHolding.Load() {
			<-release
		}
		return nil
	})
	files := map[uint32][]byte{}
	storeLap := func() {
		for range journalSize / maxJournaledLength {
			files[uint32(len(files))] = mustStore(t, r, uint32(len(files)), fileSize)
		}
		requireFiles(t, openReplica(t, crashClone(memory, vfs.TearUnsynced)), files)
	}
	storeLap()
	require.EqualValues(t, len(files), journalSyncCount.Load())

	stored := make(chan error)
	go func() {
		_, err := r.Append(Upload{Key: 1000}, make([]byte, fileSize))
		stored <- err
	}()
	select {
	case err := <-stored:
		t.Fatalf("an append returned %v although the ring is full and its log cannot be synced", err)
	case <-time.After(100 * time.Millisecond):
	}
	isHolding.Store(false)
	close(release)
	require.NoError(t, <-stored)
	storeLap()
	require.Greater(t, journalSyncCount.Load(), int64(journalSize/maxJournaledLength))
}

func TestJournalOutlivesAFailedLogSync(t *testing.T) {
	memory := vfs.NewMemory(1)
	r := openReplica(t, memory)
	openJournal(t, r.Disk())
	content := mustStore(t, r, 1, 5000)
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationSync && name == testSegmentPath {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, r.Disk().Close(), ErrDiskFailed)
	memory.SetHook(nil)
	require.NoError(t, checkFile(openReplica(t, memory), 1, content))
}

func TestAppendsContinueIfTheJournalCannotBeCreated(t *testing.T) {
	memory := vfs.NewMemory(1)
	var attemptCount atomic.Int64
	memory.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationOpen && name == testJournalPath && attemptCount.Add(1) > 1 {
			return syscall.EOPNOTSUPP
		}
		return nil
	})
	r := openReplica(t, memory) // looks for a journal once
	for key := range uint32(5 * minJournalBatchCount) {
		mustStore(t, r, key, 10)
	}
	require.NoError(t, r.Disk().Close())
	require.EqualValues(t, 2, attemptCount.Load())
}
