package diskset

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// A rename, like a lazy unmount, makes the path lead to another directory while descriptors stay valid.
func TestOpenDiskCreatesNoFileInAReplacedDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	set, err := Open([]string{path}, storage.Options{FS: vfs.OS{}, Logger: slog.New(slog.DiscardHandler)}, nil)
	require.NoError(t, err)
	defer set.Close()
	require.NoError(t, set.Initialize(t.Context(), func(context.Context, []uint64) ([]*protocol.DiskStatus, error) { return nil, nil }))
	disk := set.ListDisks()[0]
	require.NoError(t, os.Rename(path, path+"-detached"))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, _ = disk.CreateReplica(storage.ReplicaID{Volume: 1, Replica: 1}) // It fails if a probe has already run.
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Empty(t, entries)
	disk.Guard().Probe()
	require.ErrorContains(t, disk.Err(), "has vanished")
}

func TestOtherDisksRememberAMountPointThatTheMetadataHasLost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 2 {
			require.NoError(t, f.set.Close())
			f.unmountFirst()
			require.NoError(t, f.start(nil))
			f.requireHealth(failed, healthy, healthy)
			require.Contains(t, f.getFirst().Reason, "no file system is mounted at /first;")
		}
	})
}

func TestSlowDiskDelaysTheStartByTheOpenTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		startTime := time.Now()
		require.NoError(t, f.restart(func() {
			f.injectFault(firstPath, func() error {
				time.Sleep(10 * time.Second)
				return nil
			})
		}))
		f.SetHook(nil)
		require.Less(t, time.Since(startTime), 21*time.Second)
		f.requireHealth(failed, healthy, healthy)
		time.Sleep(time.Minute)
		f.requireHealth(healthy, healthy, healthy)
	})
}

func TestServerRestartsBesideItsHungDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resume := f.injectHang(firstPath + "/catalog")
		defer resume()
		guard := f.set.ListDisks()[0].Guard()
		go func() { _ = vfs.WriteFileAtomic(guard, firstPath+"/catalog", nil) }() // It fails with the disk.
		time.Sleep(2 * time.Minute)
		require.False(t, f.set.WaitForUsers(nil))
		require.NoError(t, f.restart(func() {}))
		f.requireHealth(failed, healthy, healthy)
		require.Contains(t, f.getFirst().Reason, vfs.ErrLocked.Error())
		resume()
		time.Sleep(2 * minRetryDelay)
		f.requireHealth(healthy, healthy, healthy)
	})
}

func TestReplacementOfAHungDiskIsUsed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.set.Close())
		var err error
		f.set, err = Open([]string{firstPath, "/second"}, storage.Options{FS: perMountLockFS{f}, Logger: slog.New(slog.DiscardHandler)}, nil)
		require.NoError(t, err)
		require.NoError(t, f.set.Initialize(t.Context(), nil))
		oldID, resume := f.getFirst().Disk, f.injectHang(firstPath+"/")
		defer resume()
		time.Sleep(30 * time.Second)
		f.requireHealth(failed, healthy)

		f.SetHook(nil)
		f.emptyFirst()
		f.firstMount.Store(&vfs.Mount{Point: firstMountPoint, Device: 2})
		time.Sleep(2 * mountPollInterval)
		f.requireHealth(healthy, healthy)
		require.NotEqual(t, oldID, f.getFirst().Disk)
		resume()
		time.Sleep(time.Minute)
		f.requireHealth(healthy, healthy)
	})
}

// perMountLockFS gives each mount of the first directory a lock of its own.
type perMountLockFS struct{ *fixture }

func (p perMountLockFS) Lock(name string) (io.Closer, error) {
	if err := vfs.WriteFileAtomic(p.fixture, name, nil); err != nil {
		return nil, err
	}
	return p.fixture.Lock(name + strconv.FormatUint(p.firstMount.Load().Device, 10))
}
