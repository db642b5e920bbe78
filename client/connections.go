package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// A transfer without progress for pingInterval fails if its server then answers no ping for pingTimeout.
	pingInterval = 100 * time.Millisecond
	pingTimeout  = 600 * time.Millisecond

	stallLifetime = 5 * time.Minute

	// maxPooledConnections bounds the connections that no transfer needs, over all servers.
	maxPooledConnections = 2048
	maxSpareDials        = 32
	// A connection is closed after one to two idleCheckIntervals without use, before its server would close it.
	idleCheckInterval = 10 * time.Second
)

// getPoolLimit fits maxPooledConnections to the descriptors. Open transfers count towards it, and have their own share.
var getPoolLimit = sync.OnceValue(func() int { return min(maxPooledConnections, 2*descriptors.GetBudget().CacheCount) })

// connection is an HTTP/1.1 connection for one transfer at a time. Unlike those of net/http,
// it has no goroutines, so content goes from the socket to the caller's buffer without a handoff.
type connection struct {
	replica *rpc.Client
	socket  *watchedSocket
	stream  net.Conn // socket, or TLS over it.
	reader  *bufio.Reader
	// stopClosing undoes the closing of socket at the end of the transfer's context.
	stopClosing func() bool
	idleSince   time.Time
}

// watchedSocket fails a read when its transfer makes no progress. It pings only
// while a read waits, so a slow caller costs the server nothing.
type watchedSocket struct {
	net.Conn
	replica *rpc.Client
	ctx     context.Context
	// timeout, if not zero, bounds each read in place of the monitor.
	timeout time.Duration
	monitor *progressMonitor
	pool    *connectionPool

	sampler   dial.Sampler
	sampledAt time.Time
}

func (s *watchedSocket) sampleLink() dial.SendState {
	s.sampledAt = time.Now()
	state, _ := s.sampler.RecordState()
	return state
}

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	for {
		interval := pingInterval
		if s.timeout > 0 {
			interval = s.timeout
		}
		_ = s.SetReadDeadline(time.Now().Add(interval)) // On a closed socket, the read fails too.
		count, err := s.Conn.Read(buffer)
		if err == nil || s.timeout > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			if s.monitor.recordProgress(); time.Since(s.sampledAt) >= pingInterval {
				s.sampleLink()
			}
			return count, err
		}
		ctx := s.ctx // The ping may outlive the transfer.
		ping := func(timeout time.Duration) error { return s.replica.Probe(ctx, timeout) }
		state := s.sampleLink()
		s.monitor.linkDelay = s.sampler.Link.GetDelay(s.sampler.Address)
		s.monitor.isSilentOnWorkingLink = s.monitor.linkDelay > 0 && (s.monitor.upload == nil || s.monitor.silentTime > 0) && s.replica.IsSilentOnWorkingLink(getReplicas(ctx)...)
		if err := s.monitor.check(state, ping); err != nil {
			if errors.Is(err, errDeadConnection) {
				s.pool.stallTimes.Store(s.replica, time.Now())
			}
			return 0, err
		}
	}
}

type replicasKey struct{}

// getReplicas returns all replicas that can take the upload of ctx, or nil for another transfer.
func getReplicas(ctx context.Context) []*rpc.Client {
	replicas, _ := ctx.Value(replicasKey{}).([]*rpc.Client)
	return replicas
}

// bind makes the end of ctx interrupt the connection, until it is released or closed.
func (c *connection) bind(ctx context.Context) {
	c.socket.ctx, c.socket.monitor = ctx, &progressMonitor{}
	if observer, found := ctx.Value(sendObserverKey{}).(*sendObserver); found {
		observer.socket.Store(c.socket)
	}
	c.stopClosing = context.AfterFunc(ctx, func() { _ = c.socket.Close() })
}

// connectionPool holds the idle connections to volume servers. Only localAddress and tls must be set.
type connectionPool struct {
	localAddress              net.Addr
	tls                       *tls.Config
	openCount, spareDialCount atomic.Int32
	// stallTimes maps an *rpc.Client to the time.Time at which its last transfer stalled although it answered pings.
	stallTimes sync.Map

	mutex     sync.Mutex
	idle      map[*rpc.Client][]*connection // Least recently used first.
	idleCheck *time.Timer                   // nil while idle is.
	isClosed  bool
}

// use calls exchange, which releases or discards its connection. The server may have closed an
// idle connection, which says nothing about a new one, so exchange is then called again.
func (p *connectionPool) use(ctx context.Context, replica *rpc.Client, exchange func(*connection) error) error {
	for c := p.takeIdle(ctx, replica); c != nil; c = p.takeIdle(ctx, replica) {
		err := exchange(c)
		if errors.Is(err, errDeadConnection) {
			p.discardIdleOf(replica) // A firewall that lost one has lost them all.
		} else if !isClosedByServer(err) {
			return err
		}
	}
	c, err := p.dial(ctx, replica)
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "connect to %s: %w", replica.Address(), cmp.Or(ctx.Err(), err))
	}
	return exchange(c)
}

// hasStalled reports whether other replicas should be tried before this one.
func (p *connectionPool) hasStalled(replica *rpc.Client) bool {
	stallTime, found := p.stallTimes.Load(replica)
	return found && time.Since(stallTime.(time.Time)) < stallLifetime
}

// orderReplicas puts the unresponsive replicas last, and before them those that have stalled.
func (p *connectionPool) orderReplicas(replicas []*rpc.Client) []*rpc.Client {
	var preferred, stalled []*rpc.Client
	for _, replica := range replicas {
		if p.hasStalled(replica) {
			stalled = append(stalled, replica)
		} else {
			preferred = append(preferred, replica)
		}
	}
	return rpc.OrderByResponsiveness(append(preferred, stalled...))
}

func isClosedByServer(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// takeIdle returns a connection that is bound to ctx, or nil.
func (p *connectionPool) takeIdle(ctx context.Context, replica *rpc.Client) *connection {
	p.mutex.Lock()
	idle := p.idle[replica]
	if len(idle) == 0 {
		p.mutex.Unlock()
		return nil
	}
	last := idle[len(idle)-1]
	p.idle[replica] = slices.Delete(idle, len(idle)-1, len(idle))
	p.mutex.Unlock()
	last.bind(ctx)
	return last
}

// connect extends its timeout by the link's delay, unless other nodes show that the link works.
func (p *connectionPool) connect(ctx context.Context, replica *rpc.Client) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	linkDelay := replica.GetLink().GetConnectDelay(replica.Address())
	if linkDelay > 0 {
		go func() {
			for async.Sleep(ctx, pingInterval) {
				if replica.IsSilentOnWorkingLink(getReplicas(ctx)...) {
					cancel(errSilentServer)
				}
			}
		}()
	}
	dialer := dial.Dialer{Timeout: pingInterval + pingTimeout + linkDelay, LocalAddr: p.localAddress}
	socket, err := dialer.DialContext(ctx, "tcp", replica.Address())
	if err != nil {
		replica.ReportDialError(err)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return socket, nil
}

// dial returns a new connection that is bound to ctx.
func (p *connectionPool) dial(ctx context.Context, replica *rpc.Client) (*connection, error) {
	socket, err := p.connect(ctx, replica)
	if err != nil {
		return nil, err
	}
	p.openCount.Add(1)
	c := &connection{replica: replica, socket: &watchedSocket{Conn: socket, replica: replica, pool: p}}
	c.socket.sampler = dial.Sampler{Link: replica.GetLink(), Address: replica.Address(), Socket: socket}
	c.bind(ctx)
	if c.stream = c.socket; p.tls != nil {
		secured := rpc.NewTLSClient(c.socket, p.tls, replica.Address())
		if err := secured.HandshakeContext(ctx); err != nil {
			p.discard(c)
			return nil, err
		}
		c.stream = secured
	}
	c.reader = bufio.NewReader(c.stream)
	return c, nil
}

// dialSpare adds an idle connection in the background, if the limits allow.
func (p *connectionPool) dialSpare(ctx context.Context, replica *rpc.Client) {
	if int(p.openCount.Load()) >= getPoolLimit() || p.spareDialCount.Load() >= maxSpareDials {
		return
	}
	p.spareDialCount.Add(1)
	go func() {
		defer p.spareDialCount.Add(-1)
		if c, err := p.dial(ctx, replica); err == nil {
			p.release(c)
		}
	}()
}

// release keeps a connection whose last response has been read whole.
func (p *connectionPool) release(c *connection) {
	isOpen := c.stopClosing()
	c.idleSince = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isOpen || p.isClosed || int(p.openCount.Load()) > getPoolLimit() {
		p.discard(c)
		return
	}
	if p.idle == nil {
		p.idle = map[*rpc.Client][]*connection{}
		p.idleCheck = time.AfterFunc(idleCheckInterval, func() { p.discardIdle(idleCheckInterval) })
	}
	c.socket.ctx, c.socket.monitor = nil, nil
	p.idle[c.replica] = append(p.idle[c.replica], c)
}

// discard closes a connection, and may interrupt a read of it.
func (p *connectionPool) discard(c *connection) {
	c.stopClosing()
	_ = c.socket.Close() // The context may have closed it.
	p.openCount.Add(-1)
}

func (p *connectionPool) discardIdleOf(replica *rpc.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.idle[replica] {
		p.discard(c)
	}
	delete(p.idle, replica)
}

func (p *connectionPool) discardIdle(minIdleTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for replica, idle := range p.idle {
		count := 0
		for ; count < len(idle) && time.Since(idle[count].idleSince) >= minIdleTime; count++ {
			p.discard(idle[count])
		}
		if p.idle[replica] = slices.Delete(idle, 0, count); count == len(idle) {
			delete(p.idle, replica)
		}
	}
	if len(p.idle) > 0 {
		p.idleCheck.Reset(idleCheckInterval)
	} else if p.idle != nil {
		p.idleCheck.Stop()
		p.idle, p.idleCheck = nil, nil
	}
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.discardIdle(0)
}
