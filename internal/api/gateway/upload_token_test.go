package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestRemoteTokenIsVerifiedBeforeABodyThatCanExpand(t *testing.T) {
	pool := rpc.NewPool(rpc.Dialer{})
	pool.Close() // Every verification fails.
	a := &authorizer{isSecured: true, metadata: rpc.NewGroup(pool, []string{"127.0.0.1:0"})}
	a.retry = func(_ context.Context, _ string, attempt func() error) error { return attempt() }
	getToken := func(header, value string) error {
		request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader("short"))
		request.Header.Set(header, value)
		_, err := a.getUploadToken(t.Context(), &blobapi.Upload{Request: request, Token: "unverified"})
		return err
	}
	require.NoError(t, getToken("Content-Type", "image/jpeg"))
	require.Error(t, getToken("Content-Encoding", "gzip"))
	require.Error(t, getToken("Content-Type", "Multipart/form-data; boundary=b"))
}
