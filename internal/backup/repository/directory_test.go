package repository

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

func TestUnmountedDirectoryIsNeitherWrittenNorTakenForDamage(t *testing.T) {
	for name, replace := range map[string]func(path string) error{
		"absent": func(string) error { return nil },
		"empty":  func(path string) error { return os.Mkdir(path, 0o700) },
		"other backup": func(path string) error {
			_, err := OpenOrCreate(t.Context(), target.Directory(path), testKey, 7)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "mount")
			r, err := OpenOrCreate(t.Context(), target.Directory(path), testKey, 7)
			require.NoError(t, err)
			object, err := r.WriteObject(t.Context(), NewDataName(1, 1), []byte("content"))
			require.NoError(t, err)
			require.NoError(t, os.Rename(path, path+".unmounted"))
			require.NoError(t, replace(path))

			_, writeErr := r.WriteObject(t.Context(), NewDataName(1, 1), nil)
			_, readErr := r.ReadObject(t.Context(), object)
			_, listErr := r.FindLastGeneration(t.Context())
			for _, err := range []error{writeErr, readErr, listErr, r.Commit(t.Context(), &Manifest{Generation: 1}), r.target.Delete(t.Context(), object.Name)} {
				require.ErrorContains(t, err, "mount its file system")
				require.NotErrorIs(t, err, ErrDamaged)
			}
			require.NoDirExists(t, filepath.Join(path, "data"))
		})
	}
}
