package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// limitedListener closes new connections while limit others are open.
type limitedListener struct {
	*net.TCPListener
	limit                   int64
	openCount, refusedCount atomic.Int64
}

// listen refuses an address beyond loopback unless the node has credentials.
func listen(c *Config) (*limitedListener, error) {
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	if !address.IP.IsLoopback() && !c.hasCredentials() {
		return nil, fmt.Errorf("refusing to listen on %s without credentials, because other machines can reach it; \"smalti init\" generates them", c.Listen)
	}
	listener, err := net.ListenTCP("tcp", address)
	return &limitedListener{TCPListener: listener, limit: int64(c.MaxConnections)}, err
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.openCount.Load() < l.limit {
			l.openCount.Add(1)
			return &countedConn{TCPConn: conn, release: sync.OnceFunc(func() { l.openCount.Add(-1) })}, nil
		}
		l.refusedCount.Add(1)
		_ = conn.Close()
	}
}

// countedConn embeds the concrete type, which keeps writev and sendfile available.
type countedConn struct {
	*net.TCPConn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.TCPConn.Close()
}

// getSourceAddress returns the source of outgoing connections, or nil to let the kernel choose.
// On loopback the kernel would always choose 127.0.0.1, and a firewall could not tell nodes apart.
func getSourceAddress(listener net.Listener) net.Addr {
	ip := listener.Addr().(*net.TCPAddr).IP
	if !ip.IsLoopback() || ip.To4() == nil || ip.Equal(net.IPv4(127, 0, 0, 1)) {
		return nil
	}
	return &net.TCPAddr{IP: ip}
}

func newHTTPClient(source net.Addr, tlsConfig *tls.Config) *http.Client {
	dialer := &net.Dialer{Timeout: time.Second, LocalAddr: source, Control: configureOutgoingSocket}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:           dialer.DialContext,
			TLSClientConfig:       tlsConfig,
			TLSHandshakeTimeout:   2 * time.Second,
			ResponseHeaderTimeout: time.Minute,
			DisableCompression:    true,
			MaxIdleConns:          1024,
			MaxIdleConnsPerHost:   256,
			IdleConnTimeout:       idleTimeout / 2,
		},
	}
}
