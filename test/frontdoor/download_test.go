package frontdoor

import (
	"bufio"
	"io"
	"net/http"

	"github.com/stretchr/testify/require"
)

func testRangesOutlastADelete(c caller) {
	content := makeContent(32 << 20) // It exceeds the buffers of the sockets.
	for _, headers := range []string{"Range: bytes=1000000-,0-99,50-500000\r\n", "Range: bytes=0-30000000\r\nIf-Range: \"0\"\r\n"} {
		f := c.save(content)
		response, err := http.ReadResponse(bufio.NewReader(c.beginRequest("GET", f.getURL(), headers)), nil)
		require.NoError(c.t, err)
		f.delete(c.Token).expect(202, "")
		count, err := io.Copy(io.Discard, response.Body)
		require.NoError(c.t, response.Body.Close())
		require.NoError(c.t, err, headers)
		require.Greater(c.t, count, int64(31<<20))
	}
}
