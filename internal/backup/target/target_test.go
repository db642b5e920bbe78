package target_test

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

func TestDirectory(t *testing.T) {
	directory := t.TempDir()
	targettest.CheckContract(t, target.Directory(directory+"/new"))
	entries, err := os.ReadDir(directory + "/new/data")
	require.NoError(t, err)
	require.Empty(t, entries, "a delete removes the directories that it empties")
}

func TestMemory(t *testing.T) { targettest.CheckContract(t, targettest.NewMemory(nil)) }

func TestOpenRefusesOtherLocations(t *testing.T) {
	options := target.S3Options{Endpoint: "http://127.0.0.1:1", AccessKey: "key", SecretKey: "secret"}
	for _, location := range []string{"", "s3://", "s3:///prefix", "s3:/bucket", "gs://bucket", "https://example.com/bucket"} {
		_, err := target.Open(location, options)
		require.ErrorContains(t, err, "s3://BUCKET/PREFIX", "%q", location)
	}
	_, err := target.Open("s3://bucket", target.S3Options{Endpoint: options.Endpoint})
	require.ErrorContains(t, err, "AWS_ACCESS_KEY_ID")
	options.Endpoint = "127.0.0.1:1"
	_, err = target.Open("s3://bucket", options)
	require.ErrorContains(t, err, "expected a URL")
}

func openTestServer(t *testing.T, serve http.HandlerFunc) target.Target {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	objects, err := target.Open("S3://bucket/prefix/", target.S3Options{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"})
	require.NoError(t, err)
	return objects
}

func TestS3ErrorsNameTheirCause(t *testing.T) {
	for _, reply := range []struct {
		status   int
		code     string
		expected error
	}{
		{http.StatusInsufficientStorage, "XMinioStorageFull", target.ErrFull}, {http.StatusForbidden, "QuotaExceeded", target.ErrFull},
		{http.StatusPreconditionFailed, "PreconditionFailed", fs.ErrExist}, {http.StatusNotFound, "NoSuchBucket", nil},
	} {
		objects := openTestServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(reply.status)
			_, _ = writer.Write([]byte("<Error><Code>" + reply.code + "</Code></Error>"))
		})
		err := objects.Create(t.Context(), "name", []byte("content"))
		require.ErrorContains(t, err, "s3://bucket/prefix/name")
		require.NotErrorIs(t, err, fs.ErrNotExist)
		if reply.expected != nil {
			require.ErrorIs(t, err, reply.expected)
		}
	}
}

func TestS3RepeatsAReadWhoseBodyFails(t *testing.T) {
	var requestCount atomic.Int32
	objects := openTestServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "7")
		_, _ = writer.Write([]byte("content")[:min(3*requestCount.Add(1), 7)])
	})
	content, err := objects.Get(t.Context(), "name")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
