package operations

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestListFindsOrphansWhateverTheSpellingOfKnownIDs(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, ExtraArguments: []string{"--shared-batch-signatures"}})
	require.Empty(t, c.RunCommand("ls"))
	post := func(url, body string) []byte {
		response, err := http.Post(url, "text/plain", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Less(t, response.StatusCode, 300, "%s", reply)
		return reply
	}
	batch := decodeJSON[struct {
		FID, URL string
		FIDs     []string
	}](t, post(c.MetadataNodes[0].URL("/dir/assign?count=3"), ""))
	post("http://"+batch.URL+"/"+batch.FID+"_2", "content")
	orphan, deleted := string(c.RunCommand("put", "list_test.go")), string(c.RunCommand("put", "list_test.go"))
	c.RunCommand("rm", deleted)
	require.ElementsMatch(t, []string{batch.FIDs[2], strings.TrimSpace(orphan)}, strings.Fields(string(c.RunCommand("ls"))))

	listExcept := func(exitCode int, list string) string {
		command := c.NewCommand("ls", "--candidates", writeListing(t, c), "--except", "-")
		command.Stdin = strings.NewReader(list)
		output, _ := requireExit(t, exitCode, command)
		return output
	}
	require.Equal(t, orphan, listExcept(0, "https://media.example/"+batch.FID+"_2.jpg\r\n"))
	require.Empty(t, listExcept(cli.ExitUsage, "fid\n"))
}

func TestGetIgnoresFurtherColumnsOfAList(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	id, outputDirectory := strings.TrimSpace(string(c.RunCommand("put", "list_test.go"))), t.TempDir()
	get := c.NewCommand("get", "-", "-o", outputDirectory)
	get.Stdin = strings.NewReader(id + "\ta.jpg\t\r\n" + id + "\tb.jpg\t2048\n" + id + "\t\n")
	requireExit(t, 0, get)
	names, err := fs.Glob(os.DirFS(outputDirectory), "*")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"a.jpg", "b.jpg", id}, names)
}
