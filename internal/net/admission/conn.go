package admission

import (
	"bytes"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ErrConnectionRefused is the error of the first read of a connection that was not admitted.
var ErrConnectionRefused = errors.New("overloaded: the connection was not admitted in time")

// maxHeldRequestCount bounds a congested queue. A client's connect slows down sharply once it has
// used half of its ephemeral ports, about 14,000, for one address.
const maxHeldRequestCount = 2048

// The states of a connection's request.
const (
	requestNone int32 = iota
	requestRunning
	// A suspended request waits for something other than the node, and does not count as in progress.
	requestSuspended
)

// Socket is the part of *net.TCPConn that a node uses.
type Socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// Conn is an accepted connection.
type Conn struct {
	Socket
	controller       *Controller
	isTLS, isReserve bool
	origin           Origin
	// counter is the count of the controller that includes the connection, or nil after Close.
	counter      atomic.Pointer[atomic.Int64]
	requestState atomic.Int32
	// nonDeleteCount counts the admitted requests that have not called DeleteLimiter.Admit.
	nonDeleteCount atomic.Int64
	// requestTimer stops counting a request that hangs, so that one failed disk or volume cannot block the others.
	requestTimer *time.Timer

	// These change only during the TLS handshake, which one goroutine runs.
	phase            handshakePhase
	isPeer           bool
	computationStart time.Time
	finishHandshake  func(hasReplied bool)
}

// handshakePhase is inferred from the order of reads and writes.
type handshakePhase uint8

const (
	phaseAccepted handshakePhase = iota
	// The key exchange and the signature lie between the last read of the ClientHello and the first write.
	phaseComputing
	phaseAwaitingReply
	phaseEstablished
)

// BeginRequest waits until a request may start. It fails with rpc.Overloaded.
func (c *Conn) BeginRequest(p Priority) error {
	if p == PriorityCritical {
		return nil
	}
	controller := c.controller
	c.isReserve = c.isReserve && controller.connectionCount.Load() > controller.maxConnectionCount
	if c.isReserve {
		controller.refusedConnections.Inc()
		return controller.errTooManyConnections
	}
	if controller.accepts.refusingWindowCount.Load() > 0 {
		controller.requests.queue.refusals.Inc()
		c.checkAbandonment()
		return errTooManyRequests
	}
	if !controller.requests.admit(c, p) {
		c.checkAbandonment()
		return errTooManyRequests
	}
	c.requestState.Store(requestRunning)
	c.nonDeleteCount.Add(1)
	if c.requestTimer == nil {
		c.requestTimer = time.AfterFunc(timeouts.Promised, c.releaseRequest)
	} else {
		c.requestTimer.Reset(timeouts.Promised)
	}
	return nil
}

// EndRequest is called when the response starts, because the client sets the pace of the rest.
// It does nothing without a request.
func (c *Conn) EndRequest() {
	if c.requestTimer != nil {
		c.requestTimer.Stop()
	}
	if c.requestState.Load() != requestNone {
		c.checkAbandonment()
	}
	c.releaseRequest()
}

func (c *Conn) releaseRequest() {
	if c.requestState.Swap(requestNone) == requestRunning {
		c.controller.requests.release()
	}
}

// IsReserve reports whether the connection exceeds the limit, and must close after one response.
func (c *Conn) IsReserve() bool { return c.isReserve }

// BeginDrain stops counting a connection against the limit, because it only discards a refused body.
// It returns false if Controller.reserveCount connections already do that.
func (c *Conn) BeginDrain() bool {
	open, draining := &c.controller.connectionCount, &c.controller.drainingCount
	if draining.Add(1) > c.controller.reserveCount || !c.counter.CompareAndSwap(open, draining) {
		draining.Add(-1)
		return false
	}
	open.Add(-1)
	return true
}

// HasClientClosed reports whether the client has closed its side of the connection, or reset it.
func (c *Conn) HasClientClosed() bool { return c.isDisconnected() }

func (c *Conn) suspendRequest() {
	if c != nil && c.requestState.CompareAndSwap(requestRunning, requestSuspended) {
		c.controller.requests.release()
	}
}

// resumeRequest does not wait, so it may exceed the limit.
func (c *Conn) resumeRequest() {
	if c != nil && c.requestState.CompareAndSwap(requestSuspended, requestRunning) {
		c.controller.requests.runningCount.Add(1)
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.suspendRequest()
	count, err := c.Socket.Read(buffer)
	c.resumeRequest()
	if c.phase != phaseEstablished && !c.advanceHandshake(buffer[:count]) {
		c.checkAbandonment()
		c.reset()
		return 0, ErrConnectionRefused
	}
	return count, err
}

// advanceHandshake follows a read, which has failed if data is empty. It returns false to refuse the handshake.
func (c *Conn) advanceHandshake(data []byte) bool {
	switch {
	case c.phase == phaseAwaitingReply:
		if len(data) == 0 {
			c.checkAbandonment()
		}
		c.phase = phaseEstablished
		c.finishHandshake(len(data) > 0)
		c.finishHandshake = nil
	case len(data) == 0:
	case c.phase == phaseAccepted && !c.admitFirstData(data):
		return false
	case !c.isTLS:
		c.phase = phaseEstablished
	default:
		c.phase, c.computationStart = phaseComputing, time.Now()
	}
	return true
}

func (c *Conn) admitFirstData(data []byte) bool {
	isDisconnected, dataAge := inspectSocket(c.Socket)
	if c.origin == OriginCaller {
		c.controller.acceptDelay.Store(int64(dataAge))
		c.controller.accepts.recordAccept(dataAge, isDisconnected)
	}
	c.isPeer = bytes.Contains(data, []byte(rpc.ALPNProtocol)) // The Upgrade header has that name too.
	// After a stall, a node accepts thousands of connections that their clients have closed. Over plain
	// TCP, a client may also close its side right after the request, and still expect the response.
	if isDisconnected && (c.isTLS || dataAge >= requestTimeout) {
		return false
	}
	if !c.isTLS {
		return true
	}
	c.finishHandshake = c.controller.handshakes.admit(c, data, dataAge)
	return c.finishHandshake != nil
}

func (c *Conn) Write(data []byte) (int, error) {
	if c.phase == phaseComputing {
		c.phase = phaseAwaitingReply
		c.controller.handshakes.recordComputation(time.Since(c.computationStart))
	}
	return c.Socket.Write(data)
}

// WriteBuffers implements tlsbatch.BuffersWriter. net.Buffers cannot find writev through the Socket interface.
func (c *Conn) WriteBuffers(buffers *net.Buffers) (int64, error) { return buffers.WriteTo(c.Socket) }

// Close closes the socket. It may be called more than once.
func (c *Conn) Close() error {
	if counter := c.counter.Swap(nil); counter != nil {
		counter.Add(-1)
	}
	return c.Socket.Close()
}

// reset closes the socket with one packet, and leaves no state in the kernel.
func (c *Conn) reset() {
	_ = c.SetLinger(0) // The client may have reset it already.
	_ = c.Close()
}

func (c *Conn) isDisconnected() bool {
	if c == nil {
		return false
	}
	isDisconnected, _ := inspectSocket(c.Socket)
	return isDisconnected
}

// checkAbandonment is called before the client has its answer. It counts a client that has left a saturated node.
func (c *Conn) checkAbandonment() {
	if accepts := c.controller.accepts; accepts.isSaturated.Load() && c.origin == OriginCaller && !c.isPeer && c.isDisconnected() {
		accepts.abandonedCount.Add(1)
	}
}

// getQueueLimit returns how many waiters a congested queue may hold. Holding a request slows its
// retries, but a client whose connections are all held queues its requests until they time out.
// A quarter of the usable connections without a request in progress therefore stays free.
func (c *Conn) getQueueLimit() int {
	if c == nil {
		return maxHeldRequestCount
	}
	count := int(c.controller.connectionCount.Load())
	if c.phase == phaseAccepted {
		return count
	}
	freeCount := count - int(c.controller.handshakes.waitingCount.Load()+c.controller.requests.runningCount.Load())
	return min(freeCount*3/4, maxHeldRequestCount)
}
