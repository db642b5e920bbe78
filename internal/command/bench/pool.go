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

var errPoolTimeout = errors.New("all of --connections are in use")

// hostPool has the connections to one node.
type hostPool struct {
	*fasthttp.HostClient
	slots *semaphore.Weighted
}

func newHostPool(address string, tlsConfig *tls.Config, maxConnections int) *hostPool {
	client := &fasthttp.HostClient{
		Addr: address, IsTLS: tlsConfig != nil, TLSConfig: tlsConfig, MaxConns: maxConnections,
		ConnPoolStrategy: fasthttp.LIFO, MaxIdemponentCallAttempts: 1,
		ReadBufferSize: 16 << 10, WriteBufferSize: 32 << 10,
		StreamResponseBody: true, MaxResponseBodySize: maxBufferedBody,
		DisablePathNormalizing: true, NoDefaultUserAgentHeader: true,
	}
	if tlsConfig != nil {
		// The timeout includes the handshake, because the kernel of a paused node still accepts connections.
		client.DialTimeout = func(address string, timeout time.Duration) (net.Conn, error) {
			return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: timeout}, Config: tlsConfig}).Dial("tcp", address)
		}
	}
	return &hostPool{client, semaphore.NewWeighted(int64(maxConnections))}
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
