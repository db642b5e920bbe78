package harness

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const acceptQueueLength = 1024

// Network is TCP in memory, with seeded latencies. A link that is cut holds its data until it is restored.
type Network struct {
	mutex     sync.Mutex
	random    *rand.Rand
	hostCount int
	listeners map[string]*Endpoint
	conns     []*conn
	// cutCounts has the number of cuts of each link, since faults overlap.
	cutCounts map[link]int
	// blockedCalls has the links over which no connection can be opened.
	blockedCalls []link
}

type link struct{ sourceHost, targetHost int }

// NewNetwork returns a network without endpoints.
func NewNetwork(seed uint64) *Network {
	return &Network{random: rand.New(rand.NewPCG(seed, 1)), listeners: map[string]*Endpoint{}, cutCounts: map[link]int{}}
}

func (n *Network) isCutLocked(source, target *Endpoint) bool {
	return n.cutCounts[link{source.host.id, target.host.id}] > 0
}

// CutOneWay blocks the traffic from source to target. The link works again when all its cuts are restored.
func (n *Network) CutOneWay(source, target *Endpoint) (restore func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cut := link{source.host.id, target.host.id}
	n.cutCounts[cut]++
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.cutCounts[cut]--; n.cutCounts[cut] <= 0 {
			delete(n.cutCounts, cut)
		}
		n.wakeReadersLocked()
	}
}

// RestoreLinks undoes every cut.
func (n *Network) RestoreLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutCounts)
	n.wakeReadersLocked()
}

func (n *Network) wakeReadersLocked() {
	for _, c := range n.conns {
		c.wakeReader()
	}
}

// BlockCalls makes caller unable to connect to target, and closes their connections.
func (n *Network) BlockCalls(caller, target *Endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blockedCalls = append(n.blockedCalls, link{caller.host.id, target.host.id})
	for _, c := range n.conns {
		if c.owner == caller && c.peer.owner == target {
			c.closeLocked()
		}
	}
}

type host struct {
	id           int
	extraLatency time.Duration
	// receiveWindowBytes is 0 for no limit.
	receiveWindowBytes int
}

// Endpoint has the sockets of one process. It implements net.Listener and dial.Connector.
type Endpoint struct {
	network              *Network
	host                 *host
	address              string
	accepted             chan *conn
	isClosed, isRefusing bool
}

// Listen adds a host, which takes address from any endpoint that has it. That one keeps its connections.
func (n *Network) Listen(address string) *Endpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hostCount++
	return n.listenLocked(&host{id: n.hostCount}, address)
}

func (n *Network) listenLocked(host *host, address string) *Endpoint {
	n.listeners[address] = &Endpoint{network: n, host: host, address: address, accepted: make(chan *conn, acceptQueueLength)}
	return n.listeners[address]
}

// NewSuccessor returns the endpoint of the next process on the host of e, to which the same cuts apply.
// It refuses connections until OpenListener.
func (e *Endpoint) NewSuccessor() *Endpoint {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	successor := e.network.listenLocked(e.host, e.address)
	successor.isRefusing = true
	return successor
}

// RestoreListener gives e its address back.
func (e *Endpoint) RestoreListener() {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.network.listeners[e.address] = e
}

// AddLatency delays what the host sends. A negative latency undoes that.
func (e *Endpoint) AddLatency(latency time.Duration) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.host.extraLatency += latency
}

// SetReceiveWindow blocks the writes to the host while their connection has sizeBytes of unread data. 0 removes the limit.
func (e *Endpoint) SetReceiveWindow(sizeBytes int) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.host.receiveWindowBytes = sizeBytes
}

// ResetConnections closes both ends of the connections of e, also over a cut link, and drops their data.
func (e *Endpoint) ResetConnections() {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	for _, c := range e.network.conns {
		if c.owner == e || c.peer.owner == e {
			c.incoming = nil
			c.closeLocked()
		}
	}
}

// Connect implements dial.Connector.
func (e *Endpoint) Connect(ctx context.Context, address string) (net.Conn, error) {
	for {
		if local, err := e.tryConnect(address); local != nil || err != nil {
			return local, err
		}
		if !async.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

func (e *Endpoint) tryConnect(address string) (net.Conn, error) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[address]
	switch {
	case target == nil || target.isClosed || e.isClosed:
		return nil, syscall.ECONNREFUSED
	case n.isCutLocked(e, target) || n.isCutLocked(target, e) || len(target.accepted) == acceptQueueLength,
		slices.Contains(n.blockedCalls, link{e.host.id, target.host.id}):
		return nil, nil
	case target.isRefusing:
		return nil, syscall.ECONNREFUSED
	}
	local, remote := newConn(e), newConn(target)
	local.peer, remote.peer = remote, local
	n.conns = append(slices.DeleteFunc(n.conns, func(c *conn) bool { return c.isClosed }), local, remote)
	target.accepted <- remote
	return local, nil
}

// NewHTTPClient returns a client that opens a connection for each request, and follows no redirect.
func (e *Endpoint) NewHTTPClient() *http.Client {
	return &http.Client{
		Timeout: 10 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return e.Connect(ctx, address)
		}},
	}
}

func (e *Endpoint) Accept() (net.Conn, error) { return e.acceptUntil(nil) }

func (e *Endpoint) acceptUntil(done <-chan struct{}) (net.Conn, error) {
	select {
	case accepted, isOpen := <-e.accepted:
		if isOpen {
			return accepted, nil
		}
	case <-done:
	}
	return nil, net.ErrClosed
}

// Close also closes the endpoint's connections, and drops what cut links hold of their data.
func (e *Endpoint) Close() error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if !e.isClosed {
		e.isClosed = true
		close(e.accepted)
	}
	for _, c := range e.network.conns {
		if c.owner == e {
			if e.network.isCutLocked(e, c.peer.owner) {
				c.peer.incoming = nil
			}
			c.closeLocked()
		}
	}
	return nil
}

func (e *Endpoint) Addr() net.Addr  { return e }
func (e *Endpoint) Network() string { return "tcp" }
func (e *Endpoint) String() string  { return e.address }
