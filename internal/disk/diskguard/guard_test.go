package diskguard

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const testPath = "/disk/file"

// fixture is a watched and probed guard with one open file, on the fake clock of synctest.
type fixture struct {
	*Guard
	memory        *vfs.Memory
	file          vfs.File
	isStallShared atomic.Bool
	tasks         sync.WaitGroup
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{memory: vfs.NewMemory(1)}
		f.Guard = New(f.memory, "/disk")
		require.NoError(t, f.MkdirAll("/disk"))
		var err error
		f.file, err = f.OpenFile(testPath, os.O_CREATE)
		require.NoError(t, err)
		require.NoError(t, f.file.Truncate(1<<20))
		f.tasks.Go(func() { f.Watch(t.Context(), f.isStallShared.Load) })
		f.tasks.Go(func() { f.RunProbes(t.Context()) })
		t.Cleanup(f.tasks.Wait)
		test(t, f)
	})
}

func (f *fixture) readAt(offset int64) error {
	_, err := f.file.ReadAt(make([]byte, 512), offset)
	return err
}

func (f *fixture) blockOperation(t *testing.T, blocked vfs.Operation) (unblock func()) {
	gate := make(chan struct{})
	f.memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == blocked {
			select {
			case <-gate:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	return func() { close(gate) }
}

// setServiceTime makes the disk serve one read, write or sync at a time.
func (f *fixture) setServiceTime(serviceTime time.Duration) {
	device := make(chan struct{}, 1)
	f.memory.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead || operation == vfs.OperationWrite || operation == vfs.OperationSync {
			device <- struct{}{}
			time.Sleep(serviceTime)
			<-device
		}
		return nil
	})
}

func (f *fixture) startReaders(t *testing.T, readerCount int) {
	for range readerCount {
		f.tasks.Go(func() {
			for t.Context().Err() == nil && assert.NoError(t, f.readAt(0)) {
			}
		})
	}
}

func TestIdleDiskFailsWhenAnyCallOfTheProbeFailsOrHangs(t *testing.T) {
	for _, faulty := range []vfs.Operation{vfs.OperationOpen, vfs.OperationWrite, vfs.OperationSync, vfs.OperationStat, vfs.OperationRead} {
		t.Run(fmt.Sprint(faulty, " fails"), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.memory.SetHook(func(operation vfs.Operation, _ string) error {
					if operation == faulty {
						return syscall.EBADMSG
					}
					return nil
				})
				time.Sleep(6 * time.Second)
				require.ErrorIs(t, f.Err(), syscall.EBADMSG)
				require.ErrorIs(t, f.readAt(0), ErrFailed)
				require.NoError(t, f.file.Close())
			})
		})
		t.Run(fmt.Sprint(faulty, " hangs"), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.blockOperation(t, faulty)
				time.Sleep(8 * time.Second)
				require.Contains(t, f.GetSlowReason(), "has not returned")
				require.NoError(t, f.Err())
				time.Sleep(18 * time.Second)
				require.ErrorIs(t, f.Err(), ErrFailed)
			})
		})
	}
}

func TestShortStallOnlyMakesTheDiskSlow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unblock := f.blockOperation(t, vfs.OperationSync)
		f.tasks.Go(func() { assert.NoError(t, f.file.Sync()) })
		time.Sleep(15 * time.Second)
		require.True(t, f.IsSlow())
		unblock()
		time.Sleep(time.Second)
		require.False(t, f.IsSlow())
		time.Sleep(time.Minute)
		require.NoError(t, f.Err())
	})
}

func TestSharedStallDelaysTheFailure(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isStallShared.Store(true)
		f.blockOperation(t, vfs.OperationWrite)
		time.Sleep(2 * time.Minute)
		f.isStallShared.Store(false) // The other disks resume first.
		time.Sleep(10 * time.Second)
		require.NoError(t, f.Err())
		f.isStallShared.Store(true)
		time.Sleep(3 * time.Minute)
		require.ErrorIs(t, f.Err(), ErrFailed)
	})
}

func TestShortageDoesNotFailTheDisk(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC, syscall.EDQUOT} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.memory.SetHook(func(vfs.Operation, string) error { return errno })
			_, err := f.OpenFile("/disk/other", os.O_CREATE)
			require.ErrorIs(t, err, errno)
			time.Sleep(time.Minute)
			require.NoError(t, f.Err())
			require.False(t, f.IsSlow())
		})
	}
}

func TestBusyDiskIsNotSlow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setServiceTime(13 * time.Millisecond)
		f.startReaders(t, 200)
		for range 60 {
			time.Sleep(time.Second)
			require.Empty(t, f.GetSlowReason())
		}
		require.InDelta(t, time.Minute, f.GetStats().BusyTime, float64(time.Second))
	})
}

func TestSlowDiskIsDetectedAndRecovers(t *testing.T) {
	for _, readerCount := range []int{0, 8} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setServiceTime(50 * time.Millisecond)
			f.startReaders(t, readerCount)
			time.Sleep(15 * time.Second)
			for range 10 {
				time.Sleep(time.Second)
				require.Contains(t, f.GetSlowReason(), "times as long")
			}
			f.setServiceTime(5 * time.Millisecond)
			time.Sleep(10 * time.Second)
			require.False(t, f.IsSlow())
			require.NoError(t, f.Err())
		})
	}
}

func TestHungReadsAreBoundedAndReleased(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		unblock := f.blockOperation(t, vfs.OperationRead)
		results := make(chan error, 1000)
		for range cap(results) {
			f.tasks.Go(func() { results <- f.readAt(0) })
		}
		time.Sleep(3 * time.Second)
		require.Equal(t, readThreadLimit, f.GetStats().CallsInFlight)
		require.ErrorIs(t, f.readAt(0), ErrQueueFull)
		require.NoError(t, f.file.Sync(), "a sync does not wait for the reads")
		for range cap(results) - readThreadLimit {
			require.ErrorIs(t, <-results, ErrFailed)
		}
		unblock()
		f.WaitForCalls()
		require.Zero(t, f.GetStats().CallsInFlight)
	})
}

func TestBadSectorsFailTheDiskOnlyIfThereAreMany(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.memory.SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && name == testPath {
				return syscall.ENODATA
			}
			return nil
		})
		for index := range int64(5 * badRegionLimit) {
			require.ErrorIs(t, f.readAt(index%(badRegionLimit-1)*badRegionSize), syscall.ENODATA)
		}
		time.Sleep(10 * time.Second)
		require.NoError(t, f.Err())
		require.ErrorIs(t, f.readAt(badRegionLimit*badRegionSize), ErrFailed)
	})
}

func TestVanishedFileFailsTheDisk(t *testing.T) {
	t.Run("in a sync", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.memory.Remove(testPath))
			require.ErrorIs(t, f.file.Sync(), ErrFailed)
		})
	})
	t.Run("while idle", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.file.Close())
			require.NoError(t, f.memory.Remove(testPath))
			time.Sleep(6 * time.Second)
			require.ErrorContains(t, f.Err(), testPath+" has vanished")
		})
	})
	t.Run("unless it was removed through the guard", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, vfs.WriteFileAtomic(f, testPath, nil))
			require.NoError(t, f.file.Sync())
			replacement, err := f.OpenFile(testPath, 0)
			require.NoError(t, err)
			require.NoError(t, f.Remove(testPath))
			require.NoError(t, replacement.Sync())
			time.Sleep(6 * time.Second)
			require.NoError(t, f.Err())
		})
	})
}

func BenchmarkCachedRead(b *testing.B) {
	directory := b.TempDir()
	require.NoError(b, os.WriteFile(directory+"/file", make([]byte, 4096), 0o600))
	for name, system := range map[string]vfs.FS{"unguarded": vfs.OS{}, "guarded": New(vfs.OS{}, directory)} {
		b.Run(name, func(b *testing.B) {
			file, err := system.OpenFile(directory+"/file", 0)
			require.NoError(b, err)
			defer file.Close()
			b.RunParallel(func(iterations *testing.PB) {
				for output := make([]byte, 4096); iterations.Next(); {
					if _, err := file.ReadAt(output, 0); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
