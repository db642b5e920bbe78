package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// getSourceAddress returns the source of outgoing connections, or nil to let the kernel choose.
// On loopback the kernel would always choose 127.0.0.1, and a firewall could not tell nodes apart.
func getSourceAddress(listener net.Listener) net.Addr {
	if connector, isConnector := listener.Addr().(dial.Connector); isConnector {
		return connector
	}
	ip := listener.Addr().(*net.TCPAddr).IP
	if !ip.IsLoopback() || ip.To4() == nil || ip.Equal(net.IPv4(127, 0, 0, 1)) {
		return nil
	}
	return &net.TCPAddr{IP: ip}
}

func newHTTPClient(source net.Addr, tlsConfig *tls.Config) *http.Client {
	dialer := &dial.Dialer{Timeout: time.Second, LocalAddr: source, Control: configureOutgoingSocket}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		conn := rpc.NewTLSClient(socket, tlsConfig, address, rpc.ALPNProtocol, "http/1.1")
		if err := conn.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
		return conn, nil
	}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     &http.Transport{DialContext: dialer.DialContext, DialTLSContext: dialTLS, IdleConnTimeout: minIdleTimeout / 2},
	}
}
