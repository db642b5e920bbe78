package cluster

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func mountTestDisk(t *testing.T) (disk *Disk, directory string) {
	c := &Cluster{t: t, Directory: t.TempDir()}
	node := &Node{Role: RoleVolume, DataDirectory: filepath.Join(c.Directory, "data"), cluster: c}
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o755))
	return MountDisk(node, 64<<20), node.DataDirectory
}

func TestCutPowerDiscardsOnlyUnsyncedWrites(t *testing.T) {
	disk, directory := mountTestDisk(t)
	path := filepath.Join(directory, "file")
	file, err := os.Create(path)
	require.NoError(t, err)
	_, err = file.WriteString("synced")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	_, err = file.WriteString(" unsynced")
	require.NoError(t, err)
	require.NoError(t, file.Close())

	CutPower(disk)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "synced", string(content))
}

func TestFillRefusesWritesUntilReleased(t *testing.T) {
	disk, directory := mountTestDisk(t)
	path, content := filepath.Join(directory, "file"), make([]byte, 64<<10)
	release := disk.Fill()
	require.ErrorIs(t, os.WriteFile(path, content, 0o644), syscall.ENOSPC)
	release()
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func TestStallDelaysWrites(t *testing.T) {
	disk, directory := mountTestDisk(t)
	const stallDuration = 200 * time.Millisecond
	defer disk.Stall(stallDuration)()
	WaitUntil(t, time.Minute, "a write is delayed", func() bool {
		start := time.Now()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte("x"), 0o644))
		return time.Since(start) > stallDuration/2
	})
}
