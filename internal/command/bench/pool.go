package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"
)

// maxPoolWait bounds the wait for a connection. A request that got one just before its deadline
// would time out and close it, and a queue of such requests never drains (journal/outage-recovery.md).
const maxPoolWait = 400 * time.Millisecond

const (
	maxHandshakeCount = 16
	handshakeTimeout  = 5 * time.Second
)

var errPoolTimeout = errors.New("all of --connections are in use")

// hostPool has the connections to one node.
type hostPool struct {
	*fasthttp.HostClient
	slots *semaphore.Weighted
	// handshakes has an element for each call of offerConnection.
	handshakes  chan struct{}
	established chan net.Conn
}

func newHostPool(address string, tlsConfig *tls.Config, maxConnections int) *hostPool {
	client := &fasthttp.HostClient{
		Addr: address, IsTLS: tlsConfig != nil, TLSConfig: tlsConfig, MaxConns: maxConnections,
		ConnPoolStrategy: fasthttp.LIFO, MaxIdemponentCallAttempts: 1,
		ReadBufferSize: 16 << 10, WriteBufferSize: 32 << 10,
		StreamResponseBody: true, MaxResponseBodySize: maxBufferedBody,
		DisablePathNormalizing: true, NoDefaultUserAgentHeader: true,
	}
	pool := &hostPool{client, semaphore.NewWeighted(int64(maxConnections)), make(chan struct{}, maxHandshakeCount), make(chan net.Conn)}
	if tlsConfig != nil {
		client.DialTimeout = pool.waitForConnection
	}
	return pool
}

// waitForConnection returns the next connection whose handshake ends within timeout. The kernel of a paused node accepts
// connections, so a request must not wait longer. The handshake continues, since a busy node would otherwise complete none.
func (p *hostPool) waitForConnection(_ string, timeout time.Duration) (net.Conn, error) {
	expiry, result := time.After(timeout), make(chan error, 1)
	for handshakes := p.handshakes; ; {
		select {
		case handshakes <- struct{}{}:
			handshakes = nil
			go p.offerConnection(result)
		case conn := <-p.established:
			return conn, nil
		case err := <-result:
			if err != nil {
				return nil, err
			}
			handshakes = p.handshakes // Another request has taken the connection.
		case <-expiry:
			return nil, fasthttp.ErrTLSHandshakeTimeout
		}
	}
}

func (p *hostPool) offerConnection(result chan<- error) {
	defer func() { <-p.handshakes }()
	conn, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout}, Config: p.TLSConfig}).Dial("tcp", p.Addr)
	if err == nil {
		select {
		case p.established <- conn:
		case <-time.After(handshakeTimeout):
			_ = conn.Close()
		}
	}
	result <- err
}

// acquireSlot precedes each request. The caller releases the slot after the response.
func (p *hostPool) acquireSlot(ctx context.Context) error {
	if p.slots.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxPoolWait)
	defer cancel()
	if p.slots.Acquire(ctx, 1) != nil {
		return errPoolTimeout
	}
	return nil
}
