package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func createFile(t *testing.T, system vfs.FS, name, content string) vfs.File {
	t.Helper()
	file, err := system.OpenFile(name, os.O_CREATE)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(content), 0)
	require.NoError(t, err)
	return file
}

func requireContent(t *testing.T, system vfs.FS, name, expected string) {
	t.Helper()
	content, err := vfs.ReadFile(system, name)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestImplementationsAgree(t *testing.T) {
	for name, system := range map[string]vfs.FS{"os": vfs.OS{}, "memory": vfs.NewMemory(1)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			path := filepath.Join(directory, "file")
			_, err := system.OpenFile(path, os.O_CREATE)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, system.MkdirAll(directory))

			file := createFile(t, system, path, "abc")
			_, err = system.OpenFile(path, os.O_CREATE|os.O_EXCL)
			require.ErrorIs(t, err, fs.ErrExist)
			require.NoError(t, file.WriteVectorAt([][]byte{[]byte("de"), nil, []byte("f")}, 4))
			requireContent(t, system, path, "abc\x00def")
			count, err := file.ReadAt(make([]byte, 10), 5)
			require.Equal(t, 2, count)
			require.ErrorIs(t, err, io.EOF)
			require.NoError(t, file.Truncate(2))
			require.NoError(t, file.Allocate(0, 4))
			requireContent(t, system, path, "ab\x00\x00")

			manyBuffers := bytes.SplitAfter(bytes.Repeat([]byte("1234567,"), 3000), []byte(","))
			require.NoError(t, file.WriteVectorAt(manyBuffers, 0))
			require.NoError(t, file.Sync())
			requireContent(t, system, path, string(bytes.Repeat([]byte("1234567,"), 3000)))
			before, err := file.AllocatedSize()
			require.NoError(t, err)
			require.NoError(t, file.PunchHole(0, 16384))
			after, err := file.AllocatedSize()
			require.NoError(t, err)
			require.Less(t, after, before)
			require.NoError(t, file.Close())

			require.NoError(t, vfs.WriteFileAtomic(system, path, []byte("new")))
			requireContent(t, system, path, "new")
			lock, err := system.Lock(path + ".lock")
			require.NoError(t, err)
			_, err = system.Lock(path + ".lock")
			require.ErrorIs(t, err, vfs.ErrLocked)
			require.NoError(t, lock.Close())
			require.NoError(t, system.Remove(path))
			names, err := system.ReadDir(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"file.lock"}, names)
		})
	}
}

func TestPowerLossKeepsOnlySyncedChanges(t *testing.T) {
	memory := vfs.NewMemory(1)
	file := createFile(t, memory, "/synced", "old")
	require.NoError(t, file.Sync())
	require.NoError(t, memory.SyncDir("/"))
	require.NoError(t, createFile(t, memory, "/unlisted", "x").Sync())
	_, err := file.WriteAt([]byte("newer"), 0)
	require.NoError(t, err)

	memory.Crash(vfs.KeepUnsynced)
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
	requireContent(t, memory, "/synced", "newer")
	clone := memory.Clone()

	memory.Crash(vfs.DropUnsynced)
	requireContent(t, memory, "/synced", "old")
	_, err = memory.OpenFile("/unlisted", 0)
	require.ErrorIs(t, err, fs.ErrNotExist)
	requireContent(t, clone, "/synced", "newer")
}

func TestTornWritesDependOnlyOnTheSeed(t *testing.T) {
	tearWrite := func(seed uint64) string {
		memory := vfs.NewMemory(seed)
		createFile(t, memory, "/file", string(bytes.Repeat([]byte("x"), 8192)))
		require.NoError(t, memory.SyncDir("/"))
		memory.Crash(vfs.TearUnsynced)
		content, err := vfs.ReadFile(memory, "/file")
		require.NoError(t, err)
		return string(content)
	}
	outcomes, sawHole := map[string]bool{}, false
	for seed := range uint64(50) {
		content := tearWrite(seed)
		require.Equal(t, content, tearWrite(seed))
		outcomes[content] = true
		sawHole = sawHole || bytes.Contains([]byte(content), []byte("\x00x"))
	}
	require.Greater(t, len(outcomes), 20)
	require.True(t, sawHole, "no later sector survived without an earlier one")
}

func TestWriteFileAtomicSurvivesACrashAtEveryStep(t *testing.T) {
	memory := vfs.NewMemory(1)
	require.NoError(t, vfs.WriteFileAtomic(memory, "/file", []byte("old")))
	memory.SetHook(func(vfs.Operation, string) error {
		for range 20 {
			crashed := memory.Clone()
			crashed.Crash(vfs.TearUnsynced)
			content, err := vfs.ReadFile(crashed, "/file")
			require.NoError(t, err)
			require.Contains(t, []string{"old", "new"}, string(content))
		}
		return nil
	})
	require.NoError(t, vfs.WriteFileAtomic(memory, "/file", []byte("new")))
	memory.SetHook(nil)
	memory.Crash(vfs.DropUnsynced)
	requireContent(t, memory, "/file", "new")
}

func TestFailedSyncLosesWritesThatStayCached(t *testing.T) {
	memory := vfs.NewMemory(1)
	file := createFile(t, memory, "/file", "lost")
	failure := errors.New("injected")
	memory.SetHook(func(vfs.Operation, string) error { return failure })
	require.ErrorIs(t, file.Sync(), failure)
	memory.SetHook(nil)
	require.NoError(t, file.Sync())
	requireContent(t, memory, "/file", "lost")
	require.NoError(t, file.EvictCache(0, 0))
	requireContent(t, memory, "/file", "")
}

func TestCapacityLimitsWrites(t *testing.T) {
	memory := vfs.NewMemory(1)
	memory.SetCapacity(4096)
	file := createFile(t, memory, "/file", string(make([]byte, 4096)))
	_, err := file.WriteAt([]byte("x"), 4096)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.PunchHole(0, 1024))
	_, err = file.WriteAt([]byte("x"), 4096)
	require.NoError(t, err)
	require.NoError(t, memory.Remove("/file"))
	space, err := memory.GetSpace("/")
	require.NoError(t, err)
	require.Equal(t, vfs.Space{TotalBytes: 4096, AvailableBytes: 4096}, space)
}
