package dial

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSamplerReadsTheSocketUnderTLS(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer conn.Close()
	sampler := Sampler{Link: new(Link), Address: "peer", Socket: conn}
	state, hasAdvanced := sampler.RecordState()
	require.True(t, hasAdvanced)
	require.Positive(t, state.RoundTrip)
	require.Contains(t, sampler.Link.peers, "peer")
}
