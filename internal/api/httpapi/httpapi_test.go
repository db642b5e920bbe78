package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestWriteErrorReplacesContentHeaders(t *testing.T) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Etag", `"1"`)
	recorder.Header().Set("Cache-Control", "max-age=60")
	WriteError(recorder, fmt.Errorf("upload: %w", rpc.Errorf(rpc.Sealed, "volume <3> is sealed")))
	require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
	require.Equal(t, "1", recorder.Header().Get("Retry-After"))
	require.Equal(t, "no-store", recorder.Header().Get("Cache-Control"))
	require.Empty(t, recorder.Header().Get("Etag"))
	require.JSONEq(t, `{"error": "upload: volume <3> is sealed", "code": "sealed"}`, recorder.Body.String())
}

func TestUnsupportedParametersAreRefusedByName(t *testing.T) {
	for query, expected := range map[string]string{
		"ttl=3m": "ttl", "ttl=&ttl=3m": "ttl", "%74tl=3m": "ttl", "replication=001": "replication",
		"count=2&collection=a": "collection", "readDeleted=true": "readDeleted", "ttl=3m;x": "malformed",
	} {
		_, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?"+query, nil))
		require.ErrorContains(t, err, expected)
		require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))

		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(query))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded; charset=utf-8")
		_, err = ParseForm(request)
		require.ErrorContains(t, err, expected)
	}
	parameters, err := ParseQuery(httptest.NewRequest(http.MethodGet, "/?replication=002&ttl=&fsync=true&count=2&_=17", nil))
	require.NoError(t, err)
	require.Equal(t, "2", parameters.Get("count"))
}
