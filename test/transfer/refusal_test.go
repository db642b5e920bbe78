package transfer

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// sendRaw writes a request, ends its input, and returns the response's status and body.
func sendRaw(t *testing.T, address, request string) (int, string) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, request)
	require.NoError(t, err)
	if strings.HasSuffix(request, "cut") {
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func TestBadUploadsAreRefusedAndStoreNothing(t *testing.T) {
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	assignment, err := newClient(t, c).Assign(t.Context())
	require.NoError(t, err)
	id, err := fileid.Parse(assignment.ID)
	require.NoError(t, err)
	forged, neverGranted, unknownVolume := id, id, id
	forged.MAC ^= 1
	neverGranted.BaseKey += 1 << 20
	unknownVolume.Volume += 1 << 20

	const validBody = "Content-Length: 4\r\n\r\ndata"
	for _, upload := range []struct {
		id     any
		rest   string
		status int
		cause  string
	}{
		{"1,abc", validBody, 400, "malformed file id"},
		{assignment.ID + "_1", validBody, 400, "batch index 1"},
		{forged, validBody, 400, "never assigned"},
		{neverGranted, validBody, 400, "never assigned"},
		{unknownVolume, validBody, 404, fmt.Sprint(unknownVolume.Volume, " not found")},
		{id, "Content-Length: 4\r\n\r\ncut", 400, "truncated body"},
		{id, "Content-Length: 400000\r\n\r\n" + strings.Repeat("cut", 100000), 400, "truncated body"},
		{id, "Transfer-Encoding: chunked\r\n\r\n3\r\ncut", 400, "truncated body"},
		{id, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\n" + validBody, 400, "Content-MD5"},
	} {
		status, body := sendRaw(t, c.VolumeServers[0].Address, fmt.Sprintf("PUT /%v HTTP/1.1\r\nHost: test\r\n%s", upload.id, upload.rest))
		require.Equal(t, upload.status, status, body)
		require.Contains(t, body, upload.cause)
	}
	for _, server := range c.VolumeServers {
		status, body := sendRaw(t, server.Address, "GET /status HTTP/1.1\r\nHost: test\r\n\r\n")
		require.Equal(t, http.StatusOK, status)
		require.NotRegexp(t, `"FileCount":[1-9]`, body)
	}
	status, body := sendRaw(t, c.VolumeServers[0].Address, fmt.Sprintf("PUT /%v HTTP/1.1\r\nHost: test\r\n%s", id, validBody))
	require.Equal(t, http.StatusCreated, status, body)
}
