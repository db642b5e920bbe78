package storage

import (
	"context"
	"log/slog"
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

const (
	testFlashDirectory = "/flash"
	testPhotoSize      = 2*maxJournaledLength + 1
)

// makeExternalOptions also shrinks the ring to a few photos, for the rest of the test.
func makeExternalOptions(t *testing.T, system vfs.FS) Options {
	previous := externalLayout
	t.Cleanup(func() { externalLayout = previous })
	if previous.size != 2<<20 {
		externalLayout = &ringLayout{size: 2 << 20, maxFrameLength: 1 << 20, maxBatchLength: 900 << 10, writebackLength: 1 << 20, minBatchCount: 2, maxIdlePeriodCount: 3}
	}
	require.NoError(t, system.MkdirAll(testFlashDirectory))
	options := makeOptions(system)
	options.ExternalJournal = &ExternalJournal{Directory: testFlashDirectory, IsPermitted: func() bool { return true }}
	return options
}

func storePhotos(t *testing.T, r *ReplicaStore, files map[uint32][]byte, count int) {
	for range count {
		key := uint32(len(files))
		files[key] = mustStore(t, r, key, testPhotoSize)
		synctest.Wait()
	}
}

func listExternalRings(system vfs.FS) []string {
	names, _ := system.ReadDir(testFlashDirectory)
	return names
}

func TestExternalJournalKeepsFilesThroughACrashAtEverySync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type crash struct {
			system    *vfs.Memory
			fileCount int64
		}
		var mutex sync.Mutex
		var crashes []crash
		var fileCount, logSyncCount atomic.Int64
		memory := vfs.NewMemory(1)
		r := openReplicaWith(t, makeExternalOptions(t, memory))
		memory.SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationSync || operation == vfs.OperationSyncDir {
				mutex.Lock()
				defer mutex.Unlock()
				for _, mode := range []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced} {
					crashes = append(crashes, crash{fileCount: fileCount.Load(), system: crashClone(memory, mode)})
				}
				if strings.HasSuffix(name, segmentSuffix) {
					logSyncCount.Add(1)
				}
			}
			return nil
		})
		files := map[uint32][]byte{}
		for range 14 {
			storePhotos(t, r, files, 1)
			fileCount.Add(1)
		}
		require.LessOrEqual(t, logSyncCount.Load(), int64(7))
		time.Sleep(5 * journalPeriod)
		require.False(t, hasJournal(memory))
		require.Empty(t, listExternalRings(memory))
		require.NoError(t, memory.SyncDir(testFlashDirectory))
		memory.SetHook(nil)

		for _, crash := range crashes {
			recovered := openReplicaWith(t, makeExternalOptions(t, crash.system))
			for key := range uint32(crash.fileCount) {
				require.NoError(t, checkFile(recovered, key, files[key]))
			}
			recovered.Disk().PermitRingRemoval(t.Context())
			require.Empty(t, listExternalRings(crash.system))
		}
	})
}

func TestDiskNeedsItsExternalJournalAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		storePhotos(t, openReplicaWith(t, makeExternalOptions(t, memory)), files, 3)
		requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files) // Without the setting.

		crashed := crashClone(memory, vfs.DropUnsynced)
		readOnly, _, err := OpenDiskReadOnly(crashed, testDirectory, "", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireFiles(t, readOnly.ListReplicas()[0], files)
		require.NoError(t, readOnly.Close())

		ringPath := testFlashDirectory + "/" + listExternalRings(crashed)[0]
		editFile(t, crashed, ringPath, func(content []byte) []byte { return content[:vfs.PageSize] })
		for range 2 {
			_, err = OpenDisk(makeExternalOptions(t, crashed))
			require.ErrorContains(t, err, ringPath)
			require.ErrorContains(t, err, "remove "+testJournalPath)
			_ = crashed.Remove(ringPath)
		}
		require.NoError(t, crashed.Remove(testJournalPath))
		recovered := openReplica(t, crashed)
		require.NoError(t, checkFile(recovered, 1, files[1]))
		requireReadError(t, recovered, 2, ErrNotFound)
	})
}

func TestFaultOfTheExternalJournalFailsNoUpload(t *testing.T) {
	for _, operation := range []vfs.Operation{vfs.OperationOpen, vfs.OperationWrite, vfs.OperationSync} {
		for _, isHang := range []bool{false, true} {
			for _, earlierCount := range []int{0, 3} {
				synctest.Test(t, func(t *testing.T) {
					memory, files := vfs.NewMemory(1), map[uint32][]byte{}
					r := openReplicaWith(t, makeExternalOptions(t, memory))
					storePhotos(t, r, files, earlierCount)
					memory.SetHook(func(current vfs.Operation, name string) error {
						if current != operation || !strings.HasPrefix(name, testFlashDirectory) {
							return nil
						} else if isHang {
							<-t.Context().Done()
						}
						return syscall.EIO
					})
					startTime := time.Now()
					storePhotos(t, r, files, 4)
					require.LessOrEqual(t, time.Since(startTime), externalWriteTimeout)
					require.NoError(t, r.Disk().Err())
					requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)
				})
			}
		}
	}
}

// Otherwise the disk would depend on a failed device for as long as it is busy.
func TestDiskStopsDependingOnAFailedExternalJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		r := openReplicaWith(t, makeExternalOptions(t, memory))
		r.Disk().PermitRingRemoval(t.Context())
		storePhotos(t, r, files, 3)
		memory.SetHook(func(_ vfs.Operation, name string) error {
			return map[bool]error{true: syscall.EIO}[strings.HasPrefix(name, testFlashDirectory)]
		})
		for range 3 {
			storePhotos(t, r, files, 2)
			time.Sleep(journalPeriod / 2)
		}
		require.False(t, hasJournal(crashClone(memory, vfs.DropUnsynced)))

		memory.SetHook(nil)
		time.Sleep(2 * externalRetryDelay)
		storePhotos(t, r, files, 3)
		require.True(t, hasJournal(memory))
		require.Len(t, listExternalRings(memory), 1)
	})
}

func TestCopyOfADiskKeepsTheExternalJournalOfTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		r := openReplicaWith(t, makeExternalOptions(t, memory))
		storePhotos(t, r, files, 3)
		rings, options := listExternalRings(memory), makeExternalOptions(t, memory)
		options.Directory = "/copy"
		require.NoError(t, memory.MkdirAll(options.Directory))
		names, err := memory.ReadDir(testDirectory)
		require.NoError(t, err)
		for _, name := range names {
			content, err := vfs.ReadFile(memory, testDirectory+"/"+name)
			require.NoError(t, err)
			require.NoError(t, vfs.WriteFileAtomic(memory, options.Directory+"/"+name, content))
		}
		copied, err := OpenDisk(options)
		require.NoError(t, err)
		require.NoError(t, copied.Close())
		require.Len(t, rings, 1)
		require.Equal(t, rings, listExternalRings(memory))
		requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)
	})
}

func TestRemovedExternalJournalCommitsNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		r := openReplicaWith(t, makeExternalOptions(t, memory))
		storePhotos(t, r, files, 3)
		require.NoError(t, memory.Remove(testFlashDirectory+"/"+listExternalRings(memory)[0]))
		require.NoError(t, memory.SyncDir(testFlashDirectory))
		storePhotos(t, r, files, 1)
		time.Sleep(3 * journalPeriod / 2)
		requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), files)
	})
}

func TestExternalJournalWaitsForItsPermission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMemory(1)
		options := makeExternalOptions(t, memory)
		options.ExternalJournal.IsPermitted = func() bool { return false }
		storePhotos(t, openReplicaWith(t, options), map[uint32][]byte{}, 4)
		require.False(t, hasJournal(memory))
	})
}

// storeJournaledFile opens a disk, and returns the content of a file that is whole in its external ring.
func storeJournaledFile(t *testing.T, memory *vfs.Memory, files map[uint32][]byte) []byte {
	r := openReplicaWith(t, makeExternalOptions(t, memory))
	storePhotos(t, r, files, 2)
	files[2] = mustStore(t, r, 2, 1000)
	return files[2]
}

func TestExpiredJournalLeavesNoRingOfACrashedProcess(t *testing.T) {
	for name, hasSetting := range map[string]bool{"with the setting": true, "without the setting": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, files := vfs.NewMemory(1), map[uint32][]byte{}
				journaled := storeJournaledFile(t, memory, files)
				var disk *Disk
				for range 2 { // The second process finds no link.
					memory = crashClone(memory, vfs.DropUnsynced)
					options := makeExternalOptions(t, memory)
					if !hasSetting {
						options.ExternalJournal = nil
					}
					disk = openReplicaWith(t, options).Disk()
					require.True(t, hasContent(t, memory, testFlashDirectory, journaled))
					require.ErrorContains(t, disk.ExpireJournal(t.Context()), listExternalRings(memory)[0])
				}
				memory.SetHook(func(operation vfs.Operation, name string) error {
					return map[bool]error{true: syscall.EIO}[operation == vfs.OperationRemove && strings.HasPrefix(name, testFlashDirectory)]
				})
				disk.PermitRingRemoval(t.Context())
				require.ErrorContains(t, disk.ExpireJournal(t.Context()), listExternalRings(memory)[0])
				memory.SetHook(nil)
				require.NoError(t, disk.ExpireJournal(t.Context()))
				require.Empty(t, listExternalRings(crashClone(memory, vfs.DropUnsynced)))
				requireFiles(t, disk.ListReplicas()[0], files)
			})
		})
	}
}

func TestRingOfAnotherDiskFailsTheExpiryUnlessThatDiskIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		openOtherDisk := func() *Disk {
			options := makeExternalOptions(t, memory)
			options.Directory = "/other"
			disk := openReplicaWith(t, options).Disk()
			disk.PermitRingRemoval(t.Context())
			return disk
		}
		journaled := storeJournaledFile(t, memory, files)
		require.NoError(t, openOtherDisk().ExpireJournal(t.Context()))

		memory = crashClone(memory, vfs.DropUnsynced)
		other, ringPath := openOtherDisk(), testFlashDirectory+"/"+listExternalRings(memory)[0]
		require.ErrorContains(t, other.ExpireJournal(t.Context()), ringPath)
		require.True(t, hasContent(t, memory, testFlashDirectory, journaled), "its disk may return")
		require.NoError(t, memory.Remove(ringPath))
		require.NoError(t, other.ExpireJournal(t.Context()))
	})
}

func TestUnlockedRingIsNotReportedAsUnusedBeforeTheFinalize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, isFinalized := vfs.NewMemory(1), false
		options := makeExternalOptions(t, memory)
		options.ExternalJournal.MayHaveUnlockedRings = func() bool { return !isFinalized }
		disk := openReplicaWith(t, options).Disk()
		require.NoError(t, vfs.WriteFileAtomic(memory, testFlashDirectory+"/other"+externalRingSuffix, []byte("frame")))
		require.ErrorContains(t, disk.ExpireJournal(t.Context()), "keep that file")
		isFinalized = true
		require.ErrorContains(t, disk.ExpireJournal(t.Context()), "remove that file")
	})
}

func TestHungJournalDirectoryFailsOnlyTheExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, files := vfs.NewMemory(1), map[uint32][]byte{}
		options := makeExternalOptions(t, memory)
		options.FS = hungDirectoryFS{memory, t.Context().Done()}
		r := openReplicaWith(t, options)
		r.Disk().PermitRingRemoval(t.Context())
		storePhotos(t, r, files, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorContains(t, r.Disk().ExpireJournal(ctx), "has not answered")
		require.NoError(t, r.Disk().Close())
		requireFiles(t, openReplica(t, memory), files)
	})
}

// hungDirectoryFS blocks each listing of testFlashDirectory until done is closed.
type hungDirectoryFS struct {
	vfs.FS
	done <-chan struct{}
}

func (f hungDirectoryFS) ReadDir(directory string) ([]string, error) {
	if directory == testFlashDirectory {
		<-f.done
	}
	return f.FS.ReadDir(directory)
}
