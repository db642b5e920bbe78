package migration

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/command/cli"
)

// The keys of chunks. Each lower one is damaged on the server that is asked first.
const compressedKey, missingKey, lostKey = 4, 5, 6

// startChunkServer sends damaged data with the ETag of the intact data, as SeaweedFS 4.18 does above 1 MiB.
func startChunkServer(t *testing.T, index uint64, content []byte) (address string) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	require.NoError(t, writer.Close())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		needle, _ := fileid.ParseNeedle(r.URL.Path[1:])
		stored, sent := content, slices.Clone(content)
		switch {
		case needle.Key == missingKey && index > 0:
			w.WriteHeader(http.StatusNotFound)
			return
		case needle.Key == compressedKey:
			if stored = compressed.Bytes(); r.Header.Get("Accept-Encoding") == "gzip" {
				sent = stored
				w.Header().Set("Content-Encoding", "gzip")
			}
		case needle.Key == lostKey || needle.Key < compressedKey && needle.Key%3 == index:
			sent[len(sent)/2] ^= 1
		}
		w.Header().Set("Etag", fmt.Sprintf(`"%08x"`, crc32.Checksum(stored, crc32.MakeTable(crc32.Castagnoli))))
		http.ServeContent(w, r, "chunk.bin", time.Time{}, bytes.NewReader(sent))
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestChunksOfTheOldClusterAreVerified(t *testing.T) {
	t.Parallel()
	s, content := startSite(t, 3), makeNoise(3<<20)
	var locations []string
	for index := range uint64(3) {
		locations = append(locations, fmt.Sprintf(`{"url": %q}`, startChunkServer(t, index, content)))
	}
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [%s]}`, strings.Join(locations, ","))
	}))
	defer master.Close()
	s.RunCommand("admin", "forward", master.URL)

	replica, expected := s.createReplicas(t, 1)[0], map[string]string{}
	for index, keys := range [][]uint64{{1}, {1, 2, 3}, {compressedKey}, {missingKey}, {1, lostKey}} {
		var chunks []string
		for _, key := range keys {
			chunks = append(chunks, fileid.Needle{Volume: 1, Key: key, Cookie: 7}.String())
		}
		id := putManifest(replica, uint64(index+1), len(content), chunks...)
		if expected[id] = strings.Repeat(string(content), len(keys)); slices.Contains(keys, lostKey) {
			expected[id] = notFound
		}
	}
	refusals := s.runLiveImport(t, cli.ExitRefused, replica.directory, "--switch").refusals
	s.requireFiles(t, expected)
	require.Len(t, refusals, 1)
	require.Contains(t, refusals[0].Cause, "the data has checksum")
}
