package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestAttemptThatAProxyHasDelayedDoesNotFollowItsRetry(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first, second := newGatewayClient(t, c, 0), newGatewayClient(t, c, 1)
	first.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	describeAttempt := func(invocationID, request string) []string {
		return []string{"amz-sdk-invocation-id", invocationID, "amz-sdk-request", request}
	}
	for method, status := range map[string]int{"PUT": http.StatusOK, "DELETE": http.StatusNoContent} {
		second.expectStatus(status, method, "/photos/cover", nil, describeAttempt(method, "ttl=20270110T091500Z; attempt=3; max=5")...)
		second.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("later"), describeAttempt(method+"-later", "attempt=1")...)
		for _, request := range []string{"attempt=1", "attempt=2;max=5"} {
			first.expectStatus(http.StatusServiceUnavailable, method, "/photos/cover", nil, describeAttempt(method, request)...)
		}
		require.Equal(t, "later", string(first.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)))
		first.expectStatus(status, method, "/photos/cover", nil, describeAttempt(method, "attempt=4; max=5")...)
	}
}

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
	knownbug.ExpectFailure(t, "An S3 write that a proxy keeps can replace a later one", `actual +: "first"`, func(t require.TestingT) {
		require.Equal(t, "second", content)
	})
}
