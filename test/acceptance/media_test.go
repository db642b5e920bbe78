// Package acceptance tests a cluster of real processes as a user sees it.
package acceptance

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// mediaFiles were rendered by ffmpeg from its mandelbrot, testsrc2 and sine sources.
var mediaFiles = map[string]string{"testdata/photo.jpg": "image/jpeg", "testdata/video.mp4": "video/mp4"}

// tool is one way for a user to save and read a file.
type tool struct {
	save func(t *testing.T, path, contentType string) (id string)
	read func(t *testing.T, id string) []byte
}

func TestMediaFilesComeBackByteForByte(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()
	tools := map[string]tool{"curl": newCurlTool(c), "cli": newCommandLineTool(c), "go": newGoClientTool(store)}

	for path, contentType := range mediaFiles {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		for writerName, writer := range tools {
			t.Run(filepath.Base(path)+" saved by "+writerName, func(t *testing.T) {
				id := writer.save(t, path, contentType)
				for readerName, reader := range tools {
					t.Run("read by "+readerName, func(t *testing.T) {
						require.True(t, bytes.Equal(expected, reader.read(t, id)), "the content differs")
					})
				}
				info, err := store.Stat(t.Context(), id)
				require.NoError(t, err)
				require.Equal(t, client.Attributes{Name: filepath.Base(path), ContentType: contentType}, info.Attributes)

				c.RunCommand("rm", id)
				_, err = store.Get(t.Context(), id)
				require.ErrorIs(t, err, client.ErrNotFound)
			})
		}
	}
}

func runCurl(t *testing.T, arguments ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	command := exec.CommandContext(t.Context(), "curl", append([]string{"--silent", "--show-error", "--fail", "--retry", "5", "--noproxy", "*"}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err, "curl %q", arguments)
	return output
}

func newCurlTool(c *cluster.Cluster) tool {
	return tool{
		save: func(t *testing.T, path, contentType string) string {
			var assigned assignment
			require.NoError(t, json.Unmarshal(runCurl(t, c.MetadataNodes[0].URL("/dir/assign")), &assigned))
			runCurl(t, "--form", "file=@"+path+";type="+contentType, assigned.getURL())
			return assigned.FileID
		},
		read: func(t *testing.T, id string) []byte {
			return runCurl(t, "--location", c.MetadataNodes[1].URL("/"+id))
		},
	}
}

var fileIDPattern = regexp.MustCompile(`\d+,[0-9a-f]{24}(_\d+)?`)

func newCommandLineTool(c *cluster.Cluster) tool {
	runCommand := func(t *testing.T, arguments ...string) []byte {
		command := c.NewCommand(arguments...)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err, "smalti %q", arguments)
		return output
	}
	return tool{
		save: func(t *testing.T, path, _ string) string {
			return string(fileIDPattern.Find(runCommand(t, "put", path)))
		},
		read: func(t *testing.T, id string) []byte { return runCommand(t, "get", id) },
	}
}

func newGoClientTool(store *client.Client) tool {
	return tool{
		save: func(t *testing.T, path, contentType string) string {
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
			info, err := store.Upload(t.Context(), file, client.Attributes{Name: filepath.Base(path), ContentType: contentType})
			require.NoError(t, err)
			return info.ID
		},
		read: func(t *testing.T, id string) []byte {
			file, err := store.Get(t.Context(), id)
			require.NoError(t, err)
			defer file.Close()
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			return content
		},
	}
}

// assignment is the answer to /dir/assign.
type assignment struct {
	FileID  string `json:"fid"`
	Address string `json:"url"`
}

func (a assignment) getURL() string { return "http://" + a.Address + "/" + a.FileID }

func assignFiles(t *testing.T, c *cluster.Cluster, count int) assignment {
	t.Helper()
	var assigned assignment
	cluster.WaitUntil(t, time.Minute, "an assign is not refused", func() bool {
		response, err := http.Get(c.MetadataNodes[0].URL("/dir/assign?count=" + strconv.Itoa(count)))
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode == http.StatusServiceUnavailable {
			return false
		}
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, json.NewDecoder(response.Body).Decode(&assigned))
		return true
	})
	return assigned
}
