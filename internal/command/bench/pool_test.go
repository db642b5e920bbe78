package bench

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
)

func TestWaitForAConnectionIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := newHostPool("node:1", nil, 1), time.Now()
		require.NoError(t, pool.acquireSlot(t.Context()))
		require.ErrorIs(t, pool.acquireSlot(t.Context()), errPoolTimeout)
		require.Equal(t, maxPoolWait, time.Since(startTime))
	})
}

func TestHandshakeWithAPausedNodeTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	resume := time.AfterFunc(time.Minute, func() { _ = listener.Close() })
	driver := newHTTPDriver(client.Config{TLS: &tls.Config{}}, httpOptions{maxConnections: 1})
	require.Error(t, driver.send(t.Context(), exchange{method: "GET", address: listener.Addr().String(), path: "/", timeout: 100 * time.Millisecond}))
	require.True(t, resume.Stop(), "the handshake outlasted the request's timeout")
}
