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

func TestListsOfIDsLoseNoFile(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	saveFile := func() string { return strings.TrimSpace(string(c.RunCommand("put", "idlist_test.go"))) }
	runWithInput := func(t *testing.T, exitCode int, input string, arguments ...string) (output, errorOutput string) {
		command := c.NewCommand(arguments...)
		command.Stdin = strings.NewReader(input)
		return requireExit(t, exitCode, command)
	}
	first, second := saveFile(), saveFile()
	candidates := writeListing(t, c)

	t.Run("ls with two lists", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "a,b.txt")
		require.NoError(t, os.WriteFile(path, []byte(first), 0o600))
		output, _ := runWithInput(t, 0, second, "ls", "--candidates", candidates, "--except", path, "--except", "-")
		require.Empty(t, output)
	})
	t.Run("ls with two columns", func(t *testing.T) {
		output, _ := runWithInput(t, 0, first+"\t"+second, "ls", "--candidates", candidates, "--except", "-")
		require.Empty(t, output)
	})
	t.Run("ls with no id", func(t *testing.T) {
		for _, path := range []string{"-", ""} {
			output, _ := runWithInput(t, cli.ExitUsage, "", "ls", "--candidates", candidates, "--except", path)
			require.Empty(t, output)
		}
	})
	t.Run("ls with a truncated id", func(t *testing.T) {
		for _, list := range []string{"http://host/" + first[:len(first)-1] + "\n" + second, "1,01002a01c4f1e9a07b3d552"} {
			output, _ := runWithInput(t, cli.ExitUsage, list, "ls", "--candidates", candidates, "--except", "-")
			require.Empty(t, output)
		}
	})
	t.Run("get with one path twice", func(t *testing.T) {
		_, errorOutput := runWithInput(t, cli.ExitUsage, first+"\ta.jpg\n"+second+"\ta.jpg", "get", "-", "-o", t.TempDir())
		require.Contains(t, errorOutput, "another file of this list")
	})
	t.Run("rm with an empty first column", func(t *testing.T) {
		_, errorOutput := runWithInput(t, cli.ExitUsage, "\n\t"+first, "rm", "-")
		require.Contains(t, errorOutput, "line 2: the first column")
		c.RunCommand("stat", first)
	})
	t.Run("rm with an argument of two lines", func(t *testing.T) {
		c.RunCommand("rm", first+"\ta.jpg\n"+second+"\tb.jpg")
		require.Empty(t, c.RunCommand("ls"))
	})
}
