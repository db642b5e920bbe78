package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestDirectory(t *testing.T) (*outputDirectory, string) {
	path := t.TempDir()
	output, err := openOutputDirectory(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, output.root.Close()) })
	return output, path
}

func (d *outputDirectory) writeID(name, id string) error {
	return d.createFile(name, id, strings.NewReader(id), int64(len(id)))
}

func requireFileContent(t *testing.T, expected, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestDownloadDoesNotReplaceAnotherOfTheSameRun(t *testing.T) {
	output, path := openTestDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(path, "old.jpg"), nil, 0o600))
	require.NoError(t, os.Symlink(".", filepath.Join(path, "alias")))
	for _, name := range []string{"new.jpg", "old.jpg"} {
		require.NoError(t, output.writeID(name, firstID))
		require.NoError(t, output.writeID(name, firstID))
		for _, prefix := range []string{"", "./", "alias/"} {
			require.ErrorContains(t, output.writeID(prefix+name, secondID), "another file of this list")
		}
		requireFileContent(t, firstID, filepath.Join(path, name))
	}
}

func TestConcurrentDownloadsDoNotBothReplaceAnOldFile(t *testing.T) {
	output, path := openTestDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(path, "old.jpg"), nil, 0o600))
	reader, writer := io.Pipe()
	result := make(chan error)
	go func() { result <- output.createFile("old.jpg", secondID, reader, 1) }()
	_, err := writer.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, output.writeID("old.jpg", firstID))
	require.NoError(t, writer.Close())
	require.ErrorContains(t, <-result, "another file of this list")
	requireFileContent(t, firstID, filepath.Join(path, "old.jpg"))
}

func TestDownloadDoesNotFollowALinkOutOfItsDirectory(t *testing.T) {
	output, path := openTestDirectory(t)
	outside := filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.WriteFile(outside, []byte("old"), 0o600))
	require.NoError(t, os.Symlink(outside, filepath.Join(path, "file")))
	require.NoError(t, os.Symlink(filepath.Dir(outside), filepath.Join(path, "directory")))
	for _, name := range []string{"file", "directory/outside", "directory/new"} {
		require.Error(t, output.writeID(name, firstID), name)
	}
	requireFileContent(t, "old", outside)
	require.NoFileExists(t, filepath.Join(filepath.Dir(outside), "new"))
}

func TestReplaceFileKeepsTheModeAndAppendedOutput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chmod(path, 0o666))
	require.NoError(t, replaceFile(path, strings.NewReader("old")))
	status, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o666), status.Mode())

	log, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer log.Close()
	defer func(original *os.File) { os.Stdout = original }(os.Stdout)
	os.Stdout = log
	require.NoError(t, replaceFile(path, strings.NewReader("new")))
	requireFileContent(t, "oldnew", path)
}
