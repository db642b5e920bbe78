package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutResolvesTheParentOfALink(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, directory := range []string{"releases/1", "releases/assets", "assets"} {
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(directory+"/a.jpg", []byte(directory), 0o600))
	}
	require.NoError(t, os.Symlink("releases/1", "current"))
	sources := listSources([]string{"current/../assets"})
	require.Len(t, sources, 1)
	requireFileContent(t, "releases/assets", sources[0].path)
}

func TestPutRefusesStandardInputTwice(t *testing.T) {
	command := PutCommand{Paths: []string{"-", "a.jpg", "-"}, Parallel: 1}
	require.ErrorContains(t, command.Run(t.Context()), "given twice")
}
