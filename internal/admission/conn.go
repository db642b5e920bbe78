package admission

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// ErrHandshakeRefused is the error of the first read of a TLS connection that was not admitted.
var ErrHandshakeRefused = errors.New("overloaded: no CPU time is left for the TLS handshake")

// The states of a connection's request.
const (
	requestNone int32 = iota
	requestRunning
	// A suspended request waits for something other than the node, and does not count as in progress.
	requestSuspended
)

// Conn is an accepted connection. It embeds the concrete type, which keeps writev and sendfile available.
type Conn struct {
	*net.TCPConn
	controller   *Controller
	isReserve    bool
	isClosed     atomic.Bool
	requestState atomic.Int32

	// These change only during the TLS handshake, whose first read returns the ClientHello.
	// The key exchange and the signature lie between the last read of that and the first write.
	awaitsHello      bool
	computationStart time.Time
}

// BeginRequest waits until a request that is not exempt may start. It fails with rpc.Overloaded.
func (c *Conn) BeginRequest() error {
	controller := c.controller
	c.isReserve = c.isReserve && controller.connectionCount.Load() > controller.maxConnectionCount
	if c.isReserve {
		controller.refusedConnections.Inc()
		return controller.errTooManyConnections
	}
	if !controller.requests.admit(c) {
		return errTooManyRequests
	}
	c.requestState.Store(requestRunning)
	return nil
}

// EndRequest is called when the response starts, because the client sets the pace of the rest.
// It does nothing without a request.
func (c *Conn) EndRequest() {
	if c.requestState.Swap(requestNone) == requestRunning {
		c.controller.requests.release()
	}
}

// IsReserve reports whether the connection exceeds the limit, and must close after one response.
func (c *Conn) IsReserve() bool { return c.isReserve }

func (c *Conn) suspendRequest() {
	if c.requestState.CompareAndSwap(requestRunning, requestSuspended) {
		c.controller.requests.release()
	}
}

// resumeRequest does not wait, so it may exceed the limit.
func (c *Conn) resumeRequest() {
	if c.requestState.CompareAndSwap(requestSuspended, requestRunning) {
		c.controller.requests.runningCount.Add(1)
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.suspendRequest()
	count, err := c.TCPConn.Read(buffer)
	c.resumeRequest()
	if err != nil || !c.awaitsHello && c.computationStart.IsZero() {
		return count, err
	}
	if c.awaitsHello && !c.controller.handshakes.admit(c, buffer[:count]) {
		c.reset()
		return 0, ErrHandshakeRefused
	}
	c.awaitsHello, c.computationStart = false, time.Now()
	return count, nil
}

func (c *Conn) Write(data []byte) (int, error) {
	if !c.computationStart.IsZero() {
		c.controller.handshakes.recordComputation(time.Since(c.computationStart))
		c.computationStart = time.Time{}
	}
	return c.TCPConn.Write(data)
}

// Close closes the socket. It may be called more than once.
func (c *Conn) Close() error {
	if !c.isClosed.Swap(true) {
		c.controller.connectionCount.Add(-1)
	}
	return c.TCPConn.Close()
}

// reset closes the socket with one packet, and leaves no state in the kernel.
func (c *Conn) reset() {
	_ = c.SetLinger(0) // The client may have reset it already.
	_ = c.Close()
}

// isDisconnected reports whether the client has closed its side.
func (c *Conn) isDisconnected() (isDisconnected bool) {
	if socket, err := c.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // It fails only if this side has closed.
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: pollHangup}}, 0)
			isDisconnected = readyCount > 0
		})
	}
	return isDisconnected
}

// getQueueLimit returns how many waiters a congested queue may hold. Holding a request slows its
// retries, but a client whose connections are all held queues its requests until they time out.
// A quarter of the connections therefore stays free. Handshakes hold no usable connection.
func (c *Conn) getQueueLimit() int {
	count := int(c.controller.connectionCount.Load())
	if c.awaitsHello {
		return count
	}
	return max(1, (count-int(c.controller.handshakes.queue.length.Load()))*3/4)
}
