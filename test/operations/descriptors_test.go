package operations

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestPutAndGetFitTheLimitOnDescriptors(t *testing.T) {
	t.Parallel()
	const fileCount, descriptorLimit = 200, 64
	c, directory := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3}), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "input"), 0o700))
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "input", fmt.Sprint(index)), make([]byte, 100<<10), 0o600))
	}
	runWithLimit := func(input []byte, arguments ...string) []byte {
		unlimited := c.NewCommand(arguments...)
		script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit)
		command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", script}, unlimited.Args...)...)
		var errorOutput bytes.Buffer
		command.Env, command.Dir, command.Stdin, command.Stderr = unlimited.Env, directory, bytes.NewReader(input), &errorOutput
		output, err := command.Output()
		require.NoError(t, err, "%.500s", &errorOutput)
		return output
	}
	runWithLimit(runWithLimit(nil, "put", "input"), "get", "-", "--output", "output")
	downloaded, err := os.ReadDir(filepath.Join(directory, "output", "input"))
	require.NoError(t, err)
	require.Len(t, downloaded, fileCount)
}
