package setup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewMetadataNodeGetsTheExistingIndexNodes(t *testing.T) {
	directory := Directory{SetupDir: t.TempDir()}
	runInit := func(metadata, index []string) error {
		return (&InitCommand{Directory: directory, Metadata: metadata, Index: index}).Run()
	}
	require.NoError(t, runInit([]string{"m1", "m2", "m3"}, []string{"i1:1", "i2:1", "i3:1"}))
	require.NoError(t, runInit([]string{"m1", "m2", "m4"}, nil))
	text, err := os.ReadFile(directory.getPath(hostsDirectory, "m4", "metadata.toml"))
	require.NoError(t, err)
	require.Contains(t, string(text), "index = ['i1:1', 'i2:1', 'i3:1']")

	require.NoError(t, runInit([]string{"m1", "m2", "m4"}, []string{"i1:1", "i2:1", "i4:1"}))
	require.NoError(t, runInit([]string{"m1", "m2", "m4"}, nil))
	require.ErrorContains(t, runInit([]string{"m1", "m2", "m5"}, nil), "list different index nodes")
}
