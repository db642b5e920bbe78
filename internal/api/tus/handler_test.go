package tus

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func getStatus(method, path string, code rpc.Code) int {
	err := ConvertTemporaryError(httptest.NewRecorder(), httptest.NewRequest(method, path, nil), rpc.Errorf(code, "refused"))
	return rpc.CodeOf(err).HTTPStatus()
}

func TestOnlyATusCreationGets507(t *testing.T) {
	require.Equal(t, http.StatusInsufficientStorage, getStatus(http.MethodPost, "/files/", rpc.NoSpace))
	require.Equal(t, http.StatusInsufficientStorage, getStatus(http.MethodPut, "/3,01637037d6", rpc.NoSpace))
	require.Equal(t, http.StatusServiceUnavailable, getStatus(http.MethodPatch, "/files/01", rpc.NoSpace))
}

func TestOnlyTemporaryErrorsOfATusHeadGet423(t *testing.T) {
	for _, code := range []rpc.Code{rpc.Unavailable, rpc.Overloaded, rpc.NoSpace} {
		require.Equal(t, http.StatusLocked, getStatus(http.MethodHead, "/files/01", code))
		require.Equal(t, http.StatusServiceUnavailable, getStatus(http.MethodPatch, "/files/01", code))
		require.Equal(t, code.HTTPStatus(), getStatus(http.MethodHead, "/3,01637037d6", code))
	}
	require.Equal(t, http.StatusNotFound, getStatus(http.MethodHead, "/files/01", rpc.NotFound))
}
