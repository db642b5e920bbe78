package cli

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func stubSync(t *testing.T, stub func(*os.File) error) {
	original := syncFile
	syncFile = stub
	t.Cleanup(func() { syncFile = original })
}

func TestDownloadSyncsItsFilesAndTheirDirectories(t *testing.T) {
	var mutex sync.Mutex
	var syncedNames []string
	stubSync(t, func(file *os.File) error {
		mutex.Lock()
		defer mutex.Unlock()
		syncedNames = append(syncedNames, filepath.Base(filepath.Clean(file.Name())))
		return nil
	})
	existing := t.TempDir()
	output, err := openOutputDirectory(existing + "/backups/today/")
	require.NoError(t, err)
	defer output.root.Close()
	require.NoError(t, output.writeID("album/trip/a.jpg", firstID))
	require.NoError(t, output.syncDirectories())
	require.ElementsMatch(t, []string{filepath.Base(existing), "backups", "today", "album", "trip", "a.jpg"}, syncedNames)

	require.NoError(t, replaceFile(existing+"/backups/b.jpg", strings.NewReader("content")))
	require.Equal(t, "backups", syncedNames[len(syncedNames)-1])
}

func TestDownloadFailsIfASyncFails(t *testing.T) {
	output, path := openTestDirectory(t)
	stubSync(t, func(*os.File) error { return syscall.EIO })
	require.ErrorIs(t, output.writeID("a.jpg", firstID), syscall.EIO)
	require.NoFileExists(t, filepath.Join(path, "a.jpg"))
	require.ErrorIs(t, output.syncDirectories(), syscall.EIO)
}
