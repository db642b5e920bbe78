package httpserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// timingOutConn fails its first read after a delay, as the connection of a client with a short timeout does.
type timingOutConn struct{ net.Conn }

func (timingOutConn) Read([]byte) (int, error) {
	time.Sleep(300 * time.Millisecond)
	return 0, context.Canceled
}

func TestClientThatAbandonsHandshakesIsNoLongerAccepted(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	config := newTestConfig(func(http.ResponseWriter, *http.Request) {})
	config.TLS = certificateSource.TLS
	_, address := startServer(t, config)

	var attempts sync.WaitGroup
	defer attempts.Wait()
	var droppedCount atomic.Int32
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Timeout: 500 * time.Millisecond}
	for deadline := time.Now().Add(3 * testTimeout); droppedCount.Load() < 100; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "only %d connection attempts were dropped", droppedCount.Load())
		for range 10 {
			attempts.Go(func() {
				if conn, err := dialer.Dial("tcp", address); err == nil {
					_ = tls.Client(timingOutConn{conn}, &tls.Config{ServerName: "example.com"}).Handshake() // It fails as intended.
					_ = conn.Close()
				} else if os.IsTimeout(err) {
					droppedCount.Add(1)
				}
			})
		}
	}
	response, err := certificateSource.Client().Get("https://" + address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}
