package httpserver

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMappedContentIsSentInOrderWithOtherWrites(t *testing.T) {
	content := make([]byte, 24<<20) // More than the socket buffers hold.
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	path := filepath.Join(t.TempDir(), "content")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	source, err := os.Open(path)
	require.NoError(t, err)
	defer source.Close()

	_, address := startServer(t, newTestConfig(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/sized" {
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		}
		offset := 0
		for _, length := range []int{minSendFileSize, 7, 20 << 20, 4<<20 - minSendFileSize - 14, 7} {
			count, err := w.(*response).WriteMapped(content[offset:offset+length], source, int64(offset))
			assert.NoError(t, err)
			offset += count
		}
	}))
	_, reader := sendText(t, address, strings.Repeat("GET /sized HTTP/1.1\r\nHost: h\r\n\r\nGET /chunked HTTP/1.1\r\nHost: h\r\n\r\n", 2))
	for range 4 {
		status, body, closes := readResponse(t, reader)
		require.Equal(t, http.StatusOK, status)
		require.True(t, body == string(content), "the body of %d bytes differs", len(body)) //nolint:testifylint // Equal would print 24 MiB.
		require.False(t, closes)
	}
}
