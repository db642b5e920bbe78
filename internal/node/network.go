package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"
)

// listen refuses an address beyond loopback unless the node has credentials.
func listen(c *Config) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen address: %w", err)
	}
	if !address.IP.IsLoopback() && !c.hasCredentials() {
		return nil, fmt.Errorf("refusing to listen on %s without credentials, because other machines can reach it; \"smalti init\" generates them", c.Listen)
	}
	config := net.ListenConfig{Control: configureListeningSocket}
	config.SetMultipathTCP(false) // The sockets of such a listener do not inherit its options.
	return config.Listen(context.Background(), "tcp", address.String())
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
