package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestWriteThatAProxyHasDelayedDoesNotReplaceALaterOne(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	delayed, err := g.NewRequest(t.Context(), "PUT", "/photos/cover", []byte("first"))
	require.NoError(t, err)
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("first")) // The retry of delayed.
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("second"))

	response, err := http.DefaultClient.Do(delayed)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	content := string(g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil))
	knownbug.ExpectFailure(t, "An S3 write can take effect after its retry", `actual +: "first"`, func(t require.TestingT) {
		require.Equal(t, "second", content)
	})
}
