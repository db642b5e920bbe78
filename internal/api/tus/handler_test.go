package tus

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestOnlyTemporaryErrorsOfATusHeadGet423(t *testing.T) {
	getStatus := func(method, path string, code rpc.Code) int {
		err := ConvertTemporaryError(httptest.NewRecorder(), httptest.NewRequest(method, path, nil), rpc.Errorf(code, "refused"))
		return rpc.CodeOf(err).HTTPStatus()
	}
	for _, code := range []rpc.Code{rpc.Unavailable, rpc.Overloaded, rpc.NoSpace} {
		require.Equal(t, http.StatusLocked, getStatus(http.MethodHead, "/files/01", code))
		require.Equal(t, code.HTTPStatus(), getStatus(http.MethodPatch, "/files/01", code))
		require.Equal(t, code.HTTPStatus(), getStatus(http.MethodHead, "/3,01637037d6", code))
	}
	require.Equal(t, http.StatusNotFound, getStatus(http.MethodHead, "/files/01", rpc.NotFound))
}
