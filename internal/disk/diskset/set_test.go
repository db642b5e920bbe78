package diskset

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	healthy = protocol.DiskHealth_DISK_HEALTH_HEALTHY
	slow    = protocol.DiskHealth_DISK_HEALTH_SLOW
	failed  = protocol.DiskHealth_DISK_HEALTH_FAILED

	// Faults affect the first directory, unless a test says otherwise.
	firstMountPoint = "/first"
	firstPath       = firstMountPoint + "/data"
)

// fixture is a server with three directories, on the fake clock of synctest. It implements vfs.FS.
type fixture struct {
	*vfs.Memory
	t          *testing.T
	set        *Set
	firstMount atomic.Pointer[vfs.Mount]
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Memory: vfs.NewMemory(1), t: t}
		f.firstMount.Store(&vfs.Mount{Point: firstMountPoint, Device: 1})
		require.NoError(t, f.start(nil))
		defer func() {
			if f.set != nil {
				require.NoError(t, f.set.Close())
			}
		}()
		f.requireHealth(healthy, healthy, healthy)
		test(t, f)
	})
}

func (f *fixture) GetMount(path string) (vfs.Mount, error) {
	mount, err := f.Memory.GetMount(path)
	if path == firstPath {
		mount = *f.firstMount.Load()
	}
	return mount, err
}

func (f *fixture) start(previous []*protocol.DiskStatus) (err error) {
	if f.set, err = Open([]string{firstPath, "/second", "/third"}, storage.Options{FS: f, Logger: slog.New(slog.DiscardHandler)}, nil); err != nil {
		return err
	}
	return f.set.Initialize(f.t.Context(), func(context.Context, []uint64) ([]*protocol.DiskStatus, error) { return previous, nil })
}

func (f *fixture) restart(whileStopped func()) error {
	previous := f.set.DescribeDisks()
	require.NoError(f.t, f.set.Close())
	whileStopped()
	return f.start(previous)
}

func (f *fixture) requireHealth(expected ...protocol.DiskHealth) {
	f.t.Helper()
	workingCount := 0
	for index, status := range f.set.DescribeDisks() {
		require.Equal(f.t, expected[index], status.Health, "%s: %s", status.Path, status.Reason)
		if status.Health != failed {
			workingCount++
		}
	}
	require.Len(f.t, f.set.ListDisks(), workingCount)
}

func (f *fixture) getFirst() *protocol.DiskStatus { return f.set.DescribeDisks()[0] }

func (f *fixture) injectFault(pathPrefix string, fault func() error) {
	f.SetHook(func(_ vfs.Operation, name string) error {
		if strings.HasPrefix(name, pathPrefix) {
			return fault()
		}
		return nil
	})
}

func (f *fixture) injectHang(pathPrefix string) (resume func()) {
	ctx, resume := context.WithCancel(f.t.Context())
	f.injectFault(pathPrefix, func() error {
		<-ctx.Done()
		return nil
	})
	return resume
}

func (f *fixture) emptyFirst() {
	names, err := f.ReadDir(firstPath)
	require.NoError(f.t, err)
	for _, name := range names {
		require.NoError(f.t, f.Remove(firstPath+"/"+name))
	}
}

func (f *fixture) unmountFirst() {
	f.firstMount.Store(&vfs.Mount{Point: "/"})
	f.emptyFirst()
}

func TestServerStartsWithoutADirectoryThatFailsOrHangs(t *testing.T) {
	for _, errno := range []syscall.Errno{0, syscall.EIO, syscall.EACCES, syscall.EBADMSG, syscall.EROFS, syscall.ENOTDIR, syscall.ESTALE} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			diskID, undo := f.getFirst().Disk, func() { f.SetHook(nil) }
			require.NoError(t, f.restart(func() {
				f.injectFault(firstPath, func() error { return errno })
				if errno == 0 {
					undo = f.injectHang(firstPath)
				}
			}))
			f.requireHealth(failed, healthy, healthy)
			require.Equal(t, diskID, f.getFirst().Disk)
			require.NoError(t, testutil.CollectAndCompare(collector{f.set}, strings.NewReader(`
# HELP smalti_storage_failed_disks Data directories that have no disk in service.
# TYPE smalti_storage_failed_disks gauge
smalti_storage_failed_disks 1
`), "smalti_storage_failed_disks"))
			undo()
			time.Sleep(2 * minRetryDelay)
			f.requireHealth(healthy, healthy, healthy)
			require.Equal(t, diskID, f.getFirst().Disk)
		})
	}
}

func TestServerDoesNotStartIfMisconfiguredOrWithoutAnyDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, err := Open([]string{"/new", "/second"}, f.set.options, nil)
		require.ErrorIs(t, err, vfs.ErrLocked)
		require.ErrorIs(t, f.restart(func() { f.injectFault("/", func() error { return syscall.EACCES }) }), syscall.EACCES)
		f.SetHook(nil)
		identity, err := vfs.ReadFile(f, "/second/disk.json")
		require.NoError(t, err)
		require.NoError(t, vfs.WriteFileAtomic(f, "/third/disk.json", identity))
		require.ErrorIs(t, f.start(nil), errDuplicate)
	})
}

func TestEmptyMountPointIsNoNewDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		oldID := f.getFirst().Disk
		f.unmountFirst()
		for range 3 {
			time.Sleep(time.Minute)
			f.requireHealth(failed, healthy, healthy)
			require.Contains(t, f.getFirst().Reason, "no file system is mounted at /first;")
			names, err := f.ReadDir(firstPath)
			require.NoError(t, err)
			require.Empty(t, names)
			require.NoError(t, f.restart(func() {}))
		}
		f.firstMount.Store(&vfs.Mount{Point: firstMountPoint, Device: 1, CreationTime: 1})
		time.Sleep(2 * mountPollInterval)
		f.requireHealth(healthy, healthy, healthy)
		require.NotEqual(t, oldID, f.getFirst().Disk)
	})
}

func TestMarkerFileMakesANewDiskWithoutTheMount(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.restart(func() {
			f.unmountFirst()
			require.NoError(t, vfs.WriteFileAtomic(f, firstPath+"/"+newDiskFileName, nil))
		}))
		f.requireHealth(healthy, healthy, healthy)
	})
}

func TestEmptiedDirectoryBecomesANewDiskOnlyAtARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.emptyFirst()
		time.Sleep(time.Minute)
		f.requireHealth(failed, healthy, healthy)
		require.Contains(t, f.getFirst().Reason, "were removed")
		require.NoError(t, f.restart(func() {}))
		f.requireHealth(healthy, healthy, healthy)
	})
}

func TestOneHungDiskFailsButAllTogetherOnlyStall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resume := f.injectHang("/")
		time.Sleep(2 * time.Minute)
		f.requireHealth(slow, slow, slow)
		resume()
		time.Sleep(time.Second)
		f.requireHealth(healthy, healthy, healthy)

		resume = f.injectHang(firstPath)
		time.Sleep(30 * time.Second)
		f.requireHealth(failed, healthy, healthy)
		resume()
		time.Sleep(2 * minRetryDelay)
		f.requireHealth(healthy, healthy, healthy)
	})
}

func TestUnreliableDiskStaysOutLongerEachTime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for delay := minRetryDelay; delay < time.Minute; delay *= 2 {
			_ = f.set.ListDisks()[0].Guard().Fail(syscall.EIO)
			time.Sleep(delay - time.Second)
			f.requireHealth(failed, healthy, healthy)
			time.Sleep(3 * time.Second)
			f.requireHealth(healthy, healthy, healthy)
		}
		f.set.RefuseDisk(f.getFirst().Disk, syscall.EEXIST)
		time.Sleep(5 * time.Minute)
		f.requireHealth(failed, healthy, healthy)
	})
}
