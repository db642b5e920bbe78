package target

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryFollowsAndKeepsSymbolicLinks(t *testing.T) {
	ctx, root, otherDisk := t.Context(), t.TempDir(), filepath.Join(t.TempDir(), "disk")
	objects := Directory(root)
	require.NoError(t, objects.Put(ctx, "data/1/1/kept", []byte("content")))
	require.NoError(t, os.Rename(filepath.Join(root, "data", "1"), otherDisk))
	require.NoError(t, os.Symlink(otherDisk, filepath.Join(root, "data", "1")))

	require.NoError(t, objects.Put(ctx, "data/1/2/deleted", nil))
	require.NoError(t, objects.Delete(ctx, "data/1/2/deleted"))
	content, err := objects.Get(ctx, "data/1/1/kept")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	var names []string
	appendName := func(name string) error {
		names = append(names, name)
		return nil
	}
	require.NoError(t, objects.List(ctx, "data/", appendName))
	require.Equal(t, []string{"data/1/1/kept"}, names)

	require.NoError(t, os.Rename(otherDisk, otherDisk+".unmounted"))
	_, getErr := objects.Get(ctx, "data/1/1/kept")
	for _, err := range []error{getErr, objects.List(ctx, "data/", appendName), objects.Delete(ctx, "data/1/1/kept"), objects.Create(ctx, "data/1/1/new", nil)} {
		require.ErrorContains(t, err, "mount its file system")
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestListEntersNoForeignDirectory(t *testing.T) {
	root := t.TempDir()
	objects := Directory(root)
	require.NoError(t, objects.Put(t.Context(), "data/1/2/object", nil))
	for _, name := range []string{"data/lost+found", "data/1/.snapshot"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name, "file"), nil, 0o600))
	}
	require.NoError(t, os.Mkdir(filepath.Join(root, "data/1/2/lost+found"), 0)) // Only root can list it.
	var names []string
	require.NoError(t, objects.List(t.Context(), "data/", func(name string) error {
		names = append(names, name)
		return nil
	}))
	require.Equal(t, []string{"data/1/2/object"}, names)
}
