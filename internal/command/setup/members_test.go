package setup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitRefusesAnotherNumberOfMembers(t *testing.T) {
	directory := Directory{SetupDir: t.TempDir()}
	runInit := func(metadata, index []string) error {
		return (&InitCommand{Directory: directory, Metadata: metadata, Index: index}).Run()
	}
	three, five := []string{"m1", "m2", "m3"}, []string{"m1", "m2", "m3", "m4", "m5"}
	require.NoError(t, runInit(three, three))
	require.ErrorContains(t, runInit(five, three), "--metadata lists 5 nodes")
	require.ErrorContains(t, runInit(three, five), "--index lists 5 nodes")
	require.NoDirExists(t, directory.getPath(hostsDirectory, "m4"))
	require.NoError(t, runInit([]string{"m1", "m2", "m6"}, nil))
}
