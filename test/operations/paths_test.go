package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func requireFileContent(t *testing.T, expected []byte, path string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestUnusualPaths(t *testing.T) {
	t.Parallel()
	c, directory := cluster.Start(t, cluster.Options{}), t.TempDir()
	latin1Path, replacedPath := filepath.Join(directory, "caf\xe9"), filepath.Join(directory, "caf\uFFFD")
	content := writeRandomFile(t, replacedPath, 10)
	id := string(c.RunCommand("put", replacedPath))

	t.Run("operands keep bytes that are not UTF-8", func(t *testing.T) {
		expected := writeRandomFile(t, latin1Path, 11)
		latin1ID, _ := requireExit(t, 0, c.NewCommand("put", latin1Path))
		require.Equal(t, expected, c.RunCommand("get", latin1ID))
		for _, output := range []string{latin1Path, "--output=" + latin1Path} {
			require.NoError(t, os.Remove(latin1Path))
			requireExit(t, 0, c.NewCommand("get", latin1ID, output))
			requireFileContent(t, expected, latin1Path)
			requireFileContent(t, content, replacedPath)
		}
		candidates := writeListing(t, c)
		require.NoError(t, os.WriteFile(latin1Path+",ids", []byte(id), 0o600))
		require.NoError(t, os.WriteFile(latin1Path+".toml", nil, 0o600))
		orphans, _ := requireExit(t, 0, c.NewCommand("ls", "--candidates", candidates, "--except", latin1Path+",ids", "--config", latin1Path+".toml"))
		require.Equal(t, latin1ID, orphans)
	})

	t.Run("settings that are not UTF-8 are refused", func(t *testing.T) {
		for _, name := range []string{"bootstrap", "metadata", "volume"} {
			fromEnvironment := c.NewCommand(name)
			fromEnvironment.Env = append(fromEnvironment.Env, "SMALTI_DATA_DIR="+latin1Path)
			_, diagnostics := requireExit(t, cli.ExitUsage, fromEnvironment)
			require.Contains(t, diagnostics, `caf\xe9" is not UTF-8`)
			_, diagnostics = requireExit(t, cli.ExitUsage, c.NewCommand(name, "--data-dir", latin1Path))
			require.Contains(t, diagnostics, `caf\xe9" is not UTF-8`)
		}
		_, diagnostics := requireExit(t, cli.ExitUsage, c.NewCommand("import", latin1Path))
		require.Contains(t, diagnostics, `caf\xe9" is not UTF-8`)
	})

	t.Run("get creates the target of a dangling link", func(t *testing.T) {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "releases", "1"), 0o700))
		for name, target := range map[string]string{"current": "releases/1", "releases/1/first": "../second", "releases/second": "target", "broken": "absent/target"} {
			require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
		}
		requireExit(t, 0, c.NewCommand("get", id, "-o", filepath.Join(directory, "current", "first")))
		requireFileContent(t, content, filepath.Join(directory, "releases", "target"))
		requireExit(t, cli.ExitFailure, c.NewCommand("get", id, "-o", filepath.Join(directory, "broken")))
	})

	t.Run("get resolves the parent of a link", func(t *testing.T) {
		root := t.TempDir()
		writeRandomFile(t, root+"/releases/output/file", 12)
		unrelated := writeRandomFile(t, root+"/output/file", 13)
		require.NoError(t, os.Symlink("releases/output", root+"/current"))
		download := c.NewCommand("get", "-", "-o", root+"/current/../output")
		download.Stdin = strings.NewReader(strings.TrimSpace(id) + "\tfile\n")
		requireExit(t, 0, download)
		requireFileContent(t, unrelated, root+"/output/file")
		requireFileContent(t, content, root+"/releases/output/file")
	})

	for _, path := range []string{"/sys/devices/system/cpu/possible", "/proc/version"} {
		t.Run("put reads to the end of "+path, func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Skip(err)
			}
			savedID, _ := requireExit(t, 0, c.NewCommand("put", path))
			require.Equal(t, expected, c.RunCommand("get", savedID))
		})
	}
}
