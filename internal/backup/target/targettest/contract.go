package targettest

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

// CheckContract tests an empty target, and leaves it empty.
func CheckContract(t *testing.T, objects target.Target) {
	ctx, names := t.Context(), []string{"data/1/a", "data/1/b", "data/2/a"}
	listNames := func(directory string) (listed []string) {
		require.NoError(t, objects.List(ctx, directory, func(name string) error {
			listed = append(listed, name)
			return nil
		}))
		return listed
	}
	_, err := objects.Get(ctx, names[0])
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Empty(t, listNames("data/"))
	require.NoError(t, objects.Put(ctx, names[2], nil))
	require.NoError(t, objects.Put(ctx, names[1], []byte("b")))
	require.NoError(t, objects.Create(ctx, names[0], []byte("first")))
	require.ErrorIs(t, objects.Create(ctx, names[0], []byte("second")), fs.ErrExist)
	content, err := objects.Get(ctx, names[0])
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
	require.Equal(t, names, listNames("data/"))
	require.Equal(t, names[:2], listNames("data/1/"))
	sizes := map[string]int64{}
	require.NoError(t, objects.ListSizes(ctx, "data/", func(name string, size int64) error {
		sizes[name] = size
		return nil
	}))
	require.Equal(t, map[string]int64{names[0]: 5, names[1]: 1, names[2]: 0}, sizes)
	for _, name := range append(names, "data/absent") {
		require.NoError(t, objects.Delete(ctx, name))
	}
	require.Empty(t, listNames("data/"))
}
