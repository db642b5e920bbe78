package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// redialDelay is how long calls fail at once after a connection has failed.
const redialDelay = 20 * time.Millisecond

// Pool holds a process's clients, by address.
type Pool struct {
	dialer  atomic.Pointer[Dialer]
	clients sync.Map // clientKey to *Client
	ctx     context.Context
	cancel  context.CancelFunc
}

type clientKey struct {
	isProbe bool
	address string
	bulk    bool
}

// NewPool returns an empty pool.
func NewPool(dialer Dialer) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	pool := &Pool{ctx: ctx, cancel: cancel}
	dialer.learned = new(learnedCluster)
	pool.dialer.Store(&dialer)
	return pool
}

// SetToken replaces Dialer.Token for all later calls. Those in progress finish on their connections.
func (p *Pool) SetToken(token string) {
	if dialer := *p.dialer.Load(); dialer.Token != token {
		dialer.Token = token
		p.dialer.Store(&dialer)
	}
}

// Close fails all calls, present and future.
func (p *Pool) Close() { p.cancel() }

// Client returns the client of the node at address, which is host:port.
func (p *Pool) Client(address string) *Client { return p.load(clientKey{address: address}) }

// BulkClient is like Client, on a second connection: large messages on it do not
// delay the small ones on the first.
func (p *Pool) BulkClient(address string) *Client {
	return p.load(clientKey{address: address, bulk: true})
}

// ProbeClient is like Client, on a connection for periodic pings. On that of Client, a ping to a stopped
// node would start the silence timeout, which then fails the first calls after the node's restart.
func (p *Pool) ProbeClient(address string) *Client {
	return p.load(clientKey{address: address, isProbe: true})
}

func (p *Pool) load(key clientKey) *Client {
	client, found := p.clients.Load(key)
	if !found {
		client, _ = p.clients.LoadOrStore(key, &Client{pool: p, address: key.address})
	}
	return client.(*Client)
}

// Client calls one node. It connects on first use, and again after a failure.
type Client struct {
	pool       *Pool
	address    string
	connection atomic.Pointer[connection]
	// probeAt is 0 for a responsive node. For a node that lost a hedged call, it
	// is the time, since processStart, at which to try the node again.
	probeAt atomic.Int64
	// answeredAt is the time, since processStart, at which a hedged call last succeeded.
	answeredAt atomic.Int64
	// overloadedUntil is the time, since processStart, until which the node's last Overloaded counts.
	overloadedUntil atomic.Int64
	pause           pauseDetector
	pings           pingMonitor
}

// Address returns the node's address.
func (c *Client) Address() string { return c.address }

// ClusterID returns the cluster to which the node must belong, or "" if that is not known yet.
func (c *Client) ClusterID() string { return c.pool.dialer.Load().getClusterID() }

// start sends a request; call.done is nil if it needs no response.
func (c *Client) start(procedure uint16, request Message, call pendingCall) {
	current := c.connection.Load()
	if dialer := c.pool.dialer.Load(); current == nil || current.isReplaceable() || current.dialer != dialer {
		if next := newConnection(dialer); c.connection.CompareAndSwap(current, next) {
			go next.run(c.pool, c.address)
			if current != nil {
				current.closeWhenIdle()
			}
		}
		current = c.connection.Load()
	}
	if err := current.start(procedure, request, call); err != nil && call.done != nil {
		call.done(nil, err)
	}
}
