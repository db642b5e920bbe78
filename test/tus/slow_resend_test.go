package tus

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// openPatch is a PATCH at offset 0 that has sent only its header.
type openPatch struct {
	net.Conn
	reader *bufio.Reader
}

// beginPatch fails before the gateway closes the requests that have stalled since startTime.
func (g gatewayClient) beginPatch(target string, size int, startTime time.Time) openPatch {
	conn, err := new(net.Dialer).DialContext(g.t.Context(), "tcp", g.node.Address)
	require.NoError(g.t, err)
	g.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(g.t, conn.SetDeadline(startTime.Add(httpapi.StallTimeout-time.Second)))
	_, err = fmt.Fprintf(conn, "PATCH %s HTTP/1.1\r\nHost: a\r\nTus-Resumable: 1.0.0\r\nUpload-Offset: 0\r\n"+
		"Content-Type: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", target, chunkType, size)
	require.NoError(g.t, err)
	return openPatch{conn, bufio.NewReader(conn)}
}

// exchangeBytes sends body, and returns the status of the next response.
func (p openPatch) exchangeBytes(t *testing.T, body []byte) int {
	t.Helper()
	_, err := p.Write(body)
	require.NoError(t, err)
	response, err := http.ReadResponse(p.reader, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestSlowResendsDelayNoOtherAtTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const size, storedSize, slowResendCount, maxStalledCount = 1 << 20, 50_000, 12, 100
	c := cluster.Start(t, cluster.Options{
		HasIndex: true, MetadataNodeCount: 3, VolumeSize: "1GiB", DiskSize: "64GiB", Environment: []string{"SMALTI_MEMORY_LIMIT=8MiB"},
	})
	g, content := gatewayClient{t, c.Gateways[0]}, generateContent(storedSize)
	target, emptyTarget := g.createUpload("", size), g.createUpload("", size)
	g.expectPatch(http.StatusNoContent, target, 0, content)

	// An upload gets 100 once it has the memory for its part.
	startTime, status := time.Now(), http.StatusContinue
	for count := 0; status == http.StatusContinue && count < maxStalledCount; count++ {
		status = g.beginPatch(emptyTarget, size, startTime).exchangeBytes(t, nil)
	}
	require.Equal(t, http.StatusServiceUnavailable, status)

	var slowResends []openPatch
	for range slowResendCount {
		resend := g.beginPatch(target, storedSize, startTime)
		require.Equal(t, http.StatusContinue, resend.exchangeBytes(t, nil))
		_, err := resend.Write(content[:storedSize/2])
		require.NoError(t, err)
		slowResends = append(slowResends, resend)
	}
	for expectedStatus, body := range map[int][]byte{http.StatusConflict: content, http.StatusBadRequest: generateContent(storedSize)} {
		resend := g.beginPatch(target, storedSize, startTime)
		require.Equal(t, http.StatusContinue, resend.exchangeBytes(t, nil))
		require.Equal(t, expectedStatus, resend.exchangeBytes(t, body))
	}
	for _, resend := range slowResends {
		require.Equal(t, http.StatusConflict, resend.exchangeBytes(t, content[storedSize/2:]))
	}
}

func TestLongResendIsComparedInEveryRange(t *testing.T) {
	t.Parallel()
	const rangeSize, storedSize, size = 2 << 20, 4<<20 + 100, 4<<20 + 200
	g, content := gatewayClient{t, startCluster(t).Gateways[0]}, generateContent(size)
	target := g.createUpload("", size)
	checkResends := func() {
		g.expectPatch(http.StatusConflict, target, 0, content)
		g.expectPatch(http.StatusConflict, target, 5000, content[5000:storedSize])
		for _, changedOffset := range []int{rangeSize - 1, rangeSize, 2*rangeSize - 1, storedSize - 1} {
			other := slices.Clone(content)
			other[changedOffset]++
			// The gateway reads each body to about its end, so it closes no connection before the response is read.
			g.expectPatch(http.StatusBadRequest, target, 0, other[:min(size, (changedOffset/rangeSize+1)*rangeSize)])
		}
		// An incomplete block is not compared.
		other := slices.Clone(content[:rangeSize+1])
		other[rangeSize]++
		g.expectPatch(http.StatusConflict, target, 0, other)
	}
	g.expectPatch(http.StatusNoContent, target, 0, content[:storedSize])
	checkResends()
	g.expectPatch(http.StatusNoContent, target, storedSize, content[storedSize:])
	checkResends()
}
