package s3

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
)

func TestCopyThatFailsAfterTheRetryTimeoutsGetsItsStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBackend(t)
		g := b.newGateway()
		g.expectSuccess("PUT", "/photos/cat", "cat")
		b.beforeOpen = func() error {
			time.Sleep(21 * time.Second) // The default timeouts of a claim and of an upload's retries.
			return client.ErrNoSpace
		}
		response := g.expectCode("InsufficientStorage", "PUT", "/photos/copy", "", "x-amz-copy-source", "photos/cat")
		require.Equal(t, http.StatusInsufficientStorage, response.Status)
	})
}

func TestSlowCopyIsCompleteOnlyIfItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBackend(t)
		g := b.newGateway()
		g.expectSuccess("PUT", "/photos/cat", "cat")
		delayCopy := func() { time.Sleep(40 * time.Second) }
		b.afterSave = delayCopy
		request, err := g.NewRequest(t.Context(), "PUT", "/photos/copy", nil, "x-amz-copy-source", "photos/cat", "If-Match", "*")
		require.NoError(t, err)
		recorder := httptest.NewRecorder()
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { g.handler.ServeHTTP(recorder, request) })
		require.Equal(t, http.StatusOK, recorder.Code)
		require.Contains(t, recorder.Body.String(), s3xml.Declaration+"  <Error><Code>NoSuchKey</Code>")
		require.Error(t, xml.Unmarshal(recorder.Body.Bytes(), new(struct{})), "a client that decodes any root element")

		b.afterSave = delayCopy
		response := g.expectSuccess("PUT", "/photos/copy", "", "x-amz-copy-source", "photos/cat")
		require.Contains(t, string(response.Body), s3xml.Declaration+"  <CopyObjectResult")
		require.NoError(t, xml.Unmarshal(response.Body, new(struct{})))
	})
}
