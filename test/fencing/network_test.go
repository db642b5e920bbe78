package fencing

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// network is TCP in memory, with seeded latencies. A link that is cut holds its data until it is restored.
type network struct {
	mutex     sync.Mutex
	random    *rand.Rand
	listeners map[string]*endpoint
	conns     []*conn
	cutLinks  map[[2]*endpoint]bool
	// blockedCalls has the pairs whose first endpoint cannot connect to the second.
	blockedCalls [][2]*endpoint
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(seed, 1)), listeners: map[string]*endpoint{}, cutLinks: map[[2]*endpoint]bool{}}
}

// cut blocks the traffic between a and each of others.
func (n *network) cut(a *endpoint, others ...*endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, b := range others {
		n.cutLinks[[2]*endpoint{a, b}], n.cutLinks[[2]*endpoint{b, a}] = true, true
	}
}

// blockCalls makes caller unable to connect to target, and closes their connections.
func (n *network) blockCalls(caller, target *endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blockedCalls = append(n.blockedCalls, [2]*endpoint{caller, target})
	for _, c := range n.conns {
		if c.owner == caller && c.peer.owner == target {
			c.closeLocked()
		}
	}
}

func (n *network) restoreLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutLinks)
	for _, c := range n.conns {
		c.changed.Broadcast()
	}
}

// endpoint is the network interface of one process. It implements net.Listener and net.Addr.
type endpoint struct {
	network  *network
	address  string
	accepted chan net.Conn
	isClosed bool
}

// listen takes address from any endpoint that has it. That one keeps its connections.
func (n *network) listen(address string) *endpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = &endpoint{network: n, address: address, accepted: make(chan net.Conn, 1024)}
	return n.listeners[address]
}

// restoreListener gives e its address back.
func (n *network) restoreListener(e *endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[e.address] = e
}

// closeConnections closes both ends of the connections of e, also over a cut link.
func (n *network) closeConnections(e *endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, c := range n.conns {
		if c.owner == e || c.peer.owner == e {
			c.incoming = nil
			c.closeLocked()
		}
	}
}

func (e *endpoint) connect(ctx context.Context, address string) (net.Conn, error) {
	for {
		if local, err := e.tryConnect(address); local != nil || err != nil {
			return local, err
		}
		if !async.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

func (e *endpoint) tryConnect(address string) (net.Conn, error) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[address]
	if target == nil || target.isClosed || e.isClosed {
		return nil, syscall.ECONNREFUSED
	}
	if link := [2]*endpoint{e, target}; n.cutLinks[link] || slices.Contains(n.blockedCalls, link) {
		return nil, nil
	}
	local, remote := &conn{owner: e, changed: sync.NewCond(&n.mutex)}, &conn{owner: target, changed: sync.NewCond(&n.mutex)}
	local.peer, remote.peer = remote, local
	n.conns = append(slices.DeleteFunc(n.conns, func(c *conn) bool { return c.isClosed }), local, remote)
	target.accepted <- remote
	return local, nil
}

func (e *endpoint) Accept() (net.Conn, error) {
	if accepted, isOpen := <-e.accepted; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

// Close also closes the endpoint's connections, and drops what cut links hold of their data.
func (e *endpoint) Close() error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if !e.isClosed {
		e.isClosed = true
		close(e.accepted)
	}
	for _, c := range e.network.conns {
		if c.owner == e {
			if e.network.cutLinks[[2]*endpoint{e, c.peer.owner}] {
				c.peer.incoming = nil
			}
			c.closeLocked()
		}
	}
	return nil
}

func (e *endpoint) Addr() net.Addr  { return e }
func (e *endpoint) Network() string { return "tcp" }
func (e *endpoint) String() string  { return e.address }

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// conn is one end of a connection. Writes never block.
type conn struct {
	owner        *endpoint
	peer         *conn
	changed      *sync.Cond // Its lock is the network's.
	incoming     []segment
	readDeadline time.Time
	isClosed     bool
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		wakeTime := c.readDeadline
		switch now := time.Now(); {
		case c.isClosed:
			return 0, net.ErrClosed
		case !wakeTime.IsZero() && !now.Before(wakeTime):
			return 0, os.ErrDeadlineExceeded
		case c.owner.network.cutLinks[[2]*endpoint{c.peer.owner, c.owner}]:
		case len(c.incoming) == 0 && c.peer.isClosed:
			return 0, io.EOF
		case len(c.incoming) == 0:
		case !now.Before(c.incoming[0].arrivalTime):
			count := copy(buffer, c.incoming[0].data)
			c.incoming[0].data = c.incoming[0].data[count:]
			if len(c.incoming[0].data) == 0 {
				c.incoming = c.incoming[1:]
			}
			return count, nil
		case wakeTime.IsZero() || c.incoming[0].arrivalTime.Before(wakeTime):
			wakeTime = c.incoming[0].arrivalTime
		}
		c.waitLocked(wakeTime)
	}
}

func (c *conn) waitLocked(wakeTime time.Time) {
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() { c.update(func() {}) }).Stop()
	}
	c.changed.Wait()
}

func (c *conn) update(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *conn) Write(data []byte) (count int, err error) {
	c.peer.update(func() {
		if c.isClosed {
			err = net.ErrClosed
			return
		}
		latency := time.Duration(100+c.owner.network.random.IntN(900)) * time.Microsecond
		c.peer.incoming, count = append(c.peer.incoming, segment{slices.Clone(data), time.Now().Add(latency)}), len(data)
	})
	return count, err
}

func (c *conn) closeLocked() {
	c.isClosed = true
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

func (c *conn) Close() error {
	c.update(c.closeLocked)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return c.owner }
func (c *conn) RemoteAddr() net.Addr                 { return c.peer.owner }
