package s3

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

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

// withClockOffset signs as a slow clock does, or as if a proxy had kept the request for -offset.
func (g *gatewayClient) withClockOffset(offset time.Duration) *gatewayClient {
	shifted := *g
	shifted.ClockOffset = offset
	return &shifted
}

func TestLateWriteReplacesALaterOneOnlyIfItsClientRepeatsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	g := newGatewayClient(t, c, 0)
	late, kept := newGatewayClient(t, c, 1).withClockOffset(-5*time.Minute), newGatewayClient(t, c, 1).withClockOffset(-time.Minute)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	for _, content := range []string{"first", "second"} {
		late.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte(content))
	}
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("later"))
	g.expectStatus(http.StatusNoContent, "DELETE", "/photos/deleted", nil)

	deletion := []byte("<Delete><Object><Key>cover</Key></Object></Delete>")
	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/deleted", []byte("late"))
	late.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/cover", nil)
	late.expectStatus(http.StatusServiceUnavailable, "POST", "/photos?delete", deletion)
	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("late"), "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=1")
	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("late"))
	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("other content"))
	// The proxy has kept these retries too.
	kept.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("late"))
	kept.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("late"), "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=2")
	require.Equal(t, "later", string(g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)))
	g.expectStatus(http.StatusNotFound, "GET", "/photos/deleted", nil)

	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos/cover", []byte("other content"), "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=3")
	late.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("late"), "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=3")
	require.Equal(t, "late", string(g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)))
}

func TestLateLifecycleRuleDoesNotReplaceItsDelete(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	late := g.withClockOffset(-time.Minute)
	rule := []byte("<LifecycleConfiguration><Rule><ID>expiry</ID><Filter><Prefix>a</Prefix></Filter><Status>Enabled</Status>" +
		"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	late.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	late.expectStatus(http.StatusOK, "PUT", "/photos?lifecycle", rule)
	g.expectStatus(http.StatusNoContent, "DELETE", "/photos?lifecycle", nil)

	late.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	late.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos", nil)
	late.expectStatus(http.StatusServiceUnavailable, "PUT", "/photos?lifecycle", rule, "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=1")
	g.expectStatus(http.StatusNotFound, "GET", "/photos?lifecycle", nil)
	late.expectStatus(http.StatusOK, "PUT", "/photos?lifecycle", rule, "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=2")
	g.expectStatus(http.StatusOK, "GET", "/photos?lifecycle", nil)
}

func TestWriteWithAProxyHeaderIsLateAfterTwoSeconds(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	delayed, err := g.withClockOffset(-2100*time.Millisecond).NewRequest(t.Context(), "PUT", "/photos/cover", []byte("first"))
	require.NoError(t, err)
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("second"))
	delayed.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := g.ExchangeRequest(delayed)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.Status)
	require.Equal(t, "second", string(g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)))
}

func TestDeleteObjectsWithASlowClockPassesInItsSecondAttempt(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	late := g.withClockOffset(-time.Minute)
	deletion := []byte("<Delete><Object><Key>first</Key></Object><Object><Key>second</Key></Object></Delete>")
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	g.expectStatus(http.StatusOK, "PUT", "/photos/first", nil)
	late.expectStatus(http.StatusServiceUnavailable, "POST", "/photos?delete", deletion, "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=1")
	g.expectStatus(http.StatusOK, "PUT", "/photos/second", nil)
	late.expectStatus(http.StatusOK, "POST", "/photos?delete", deletion, "amz-sdk-invocation-id", "late", "amz-sdk-request", "attempt=2")
	g.expectStatus(http.StatusNotFound, "GET", "/photos/first", nil)
	g.expectStatus(http.StatusNotFound, "GET", "/photos/second", nil)
}

func TestRefusalOfALateWriteDoesNotLetAnotherCallPass(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	// The requests of second have a later date, and are about as late.
	first, second := g.withClockOffset(-time.Minute), g.withClockOffset(-time.Minute+time.Second)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", nil)
	g.expectStatus(http.StatusOK, "PUT", "/photos/other", nil)
	first.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/cover", nil, "amz-sdk-invocation-id", "first", "amz-sdk-request", "attempt=1")
	second.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/cover", nil, "amz-sdk-invocation-id", "second", "amz-sdk-request", "attempt=1")
	second.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/cover", nil, "amz-sdk-invocation-id", "third", "amz-sdk-request", "attempt=2")

	first.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/cover", nil)
	second.expectStatus(http.StatusServiceUnavailable, "DELETE", "/photos/other", nil)
	g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)
	g.expectStatus(http.StatusOK, "GET", "/photos/other", nil)
}

// rclone repeats an upload outside its SDK, so each attempt has another invocation id.
func TestLateUploadWithADigestPassesInASecondInvocation(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	late := g.withClockOffset(-time.Minute)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	g.expectStatus(http.StatusOK, "PUT", "/photos/cover", nil)
	putContent := func(expectedStatus int, content, invocationID string) {
		digest := md5.Sum([]byte(content))
		late.expectStatus(expectedStatus, "PUT", "/photos/cover", []byte(content),
			"Content-MD5", base64.StdEncoding.EncodeToString(digest[:]), "amz-sdk-invocation-id", invocationID, "amz-sdk-request", "attempt=1")
	}
	putContent(http.StatusServiceUnavailable, "late", "first")
	late = g.withClockOffset(-time.Minute + time.Second) // A reply to a refusal has a later date.
	putContent(http.StatusServiceUnavailable, "else", "second")
	putContent(http.StatusOK, "late", "third")
	require.Equal(t, "late", string(g.expectStatus(http.StatusOK, "GET", "/photos/cover", nil)))
}

func TestSlowUploadIsNotLate(t *testing.T) {
	t.Parallel()
	g := newGatewayClient(t, startCluster(t), 0)
	g.expectStatus(http.StatusOK, "PUT", "/photos", nil)
	request, err := g.NewRequest(t.Context(), "PUT", "/photos/cover", []byte("slow"))
	require.NoError(t, err)
	request.Body = io.NopCloser(io.MultiReader(strings.NewReader("sl"), hookReader(func() {
		time.Sleep(6 * time.Second)
		g.expectStatus(http.StatusOK, "PUT", "/photos/cover", []byte("concurrent"))
	}), strings.NewReader("ow")))
	response, err := g.ExchangeRequest(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.Status)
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
