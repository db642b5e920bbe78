package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/dial"
)

// A connection in use is closed after maxSilentChecks checks in which nothing
// arrived. Waiting for TCP instead would leave it in retransmission backoff for
// seconds after a partition heals. Counting checks, not elapsed time, keeps a
// pause of this process from closing the connections to healthy peers.
const (
	checkInterval   = 500 * time.Millisecond
	maxSilentChecks = 4
)

// connection is the client's side of one TCP connection. It queues requests
// while it dials, and is not reused after it fails.
type connection struct {
	dialer   *Dialer
	queue    *sendQueue
	received atomic.Bool // Bytes arrived since the last check.
	failure  atomic.Pointer[failure]

	mutex        sync.Mutex
	pending      map[uint64]pendingCall // nil after a failure.
	lastCallID   uint64
	watchdog     *time.Timer
	watching     bool
	sentOneWay   bool // Since the last check.
	silentChecks int
	isReplaced   bool
	sampler      dial.Sampler
}

// pendingCall is a call that waits for its response. The zero value is no call.
type pendingCall struct {
	done     func([]byte, error)
	recycler *Recycler
}

type failure struct {
	err  error
	time time.Time
}

func newConnection(dialer *Dialer) *connection {
	return &connection{dialer: dialer, queue: newSendQueue(), pending: map[uint64]pendingCall{}}
}

func (c *connection) isReplaceable() bool {
	failed := c.failure.Load()
	return failed != nil && time.Since(failed.time) >= redialDelay
}

// start returns an error if and only if call.done will not be called.
func (c *connection) start(procedure uint16, request Message, call pendingCall) error {
	h := header{tag: procedure}
	c.mutex.Lock()
	if c.pending == nil {
		c.mutex.Unlock()
		return c.failure.Load().err
	}
	if call.done != nil {
		c.lastCallID++
		h.callID = c.lastCallID
		c.pending[h.callID] = call
	} else {
		c.sentOneWay = true
	}
	c.startWatchdog()
	c.mutex.Unlock()

	if err := c.queue.push(h, request, maxQueuedBytes); err != nil && c.takePending(h.callID).done != nil {
		return err
	}
	return nil
}

// startWatchdog needs the mutex. A connection that is still dialing starts it afterwards.
func (c *connection) startWatchdog() {
	if !c.watching && c.watchdog != nil {
		c.watching = true
		c.watchdog.Reset(checkInterval)
	}
}

// closeWhenIdle makes the watchdog close the connection once no call is pending.
func (c *connection) closeWhenIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReplaced = true
	c.startWatchdog()
}

func (c *connection) takePending(callID uint64) pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.pending[callID]
	delete(c.pending, callID)
	return call
}

func (c *connection) run(pool *Pool, address string) {
	socket, err := c.dialer.dial(pool.ctx, address, "")
	if err != nil {
		c.fail(err)
		return
	}
	ctx, cancel := context.WithCancel(pool.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	failWith := func(cause error) {
		c.fail(Errorf(Unavailable, "connection to %s failed: %w", address, cause))
		cancel()
	}
	c.mutex.Lock()
	c.watching, c.sampler = true, dial.Sampler{Link: c.dialer.Link, Address: address, Socket: socket}
	c.watchdog = time.AfterFunc(checkInterval, func() {
		if !c.checkLiveness() {
			failWith(fmt.Errorf("no reply for %v", maxSilentChecks*checkInterval))
		}
	})
	c.mutex.Unlock()
	go func() { failWith(c.queue.writeTo(ctx, socket)) }()
	failWith(c.readResponses(socket))
}

// activityReader records progress inside a frame, which may be slow to arrive.
type activityReader struct {
	io.Reader
	received *atomic.Bool
}

func (r activityReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.received.Store(true)
	return count, err
}

func (c *connection) readResponses(socket net.Conn) error {
	reader := bufio.NewReaderSize(activityReader{socket, &c.received}, readBufferSize)
	for {
		h, size, err := readHeader(reader, MaxPayloadSize)
		if err != nil {
			return err
		}
		if err := c.readResponse(reader, h, size); err != nil {
			return err
		}
	}
}

// readResponse reads a payload of size bytes, and completes its call.
func (c *connection) readResponse(reader io.Reader, h header, size int) error {
	var payload []byte
	if recycler := c.findRecycler(h.callID, size); recycler != nil {
		buffer := bufferpool.Get(size)
		defer recycler.add(buffer) // Last, because the caller may have stopped waiting, and may recycle at any time.
		payload = buffer.Bytes
	} else {
		payload = make([]byte, size)
	}
	if _, err := io.ReadFull(reader, payload); err != nil {
		return err
	}
	switch done := c.takePending(h.callID).done; {
	case done == nil:
	case h.tag == 0:
		done(payload, nil)
	default:
		done(nil, decodeError(Code(h.tag), string(payload)))
	}
	return nil
}

// findRecycler returns nil unless the response is to be recycled. A small one is not worth the lock.
func (c *connection) findRecycler(callID uint64, size int) *Recycler {
	if size < minRecycledSize || size > bufferpool.MaxLength {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending[callID].recycler
}

// checkLiveness returns false if the peer has been silent for too long, or closeWhenIdle applies. It
// leaves the watchdog stopped on a connection that expects nothing.
func (c *connection) checkLiveness() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silentChecks++
	if isSending := c.sampleLink(); c.received.Swap(false) || isSending {
		c.silentChecks = 0
	}
	extraChecks := int(c.sampler.Link.GetDelay(c.sampler.Address) / checkInterval)
	if c.silentChecks >= maxSilentChecks+extraChecks || c.isReplaced && len(c.pending) == 0 {
		return false
	}
	needsPing := c.silentChecks > 0 || c.sentOneWay
	c.sentOneWay = false
	c.watching = c.pending != nil && (needsPing || len(c.pending) > 0)
	if c.watching {
		c.watchdog.Reset(checkInterval)
		if needsPing {
			_ = c.queue.push(header{tag: pingProcedure}, new(Bytes), maxQueuedBytes) // If the queue is full, its requests get replies too.
		}
	}
	return true
}

// sampleLink needs the mutex. It reports whether requests are advancing over a slow path, so that no reply is due yet.
func (c *connection) sampleLink() bool {
	if c.sampler.Link == nil {
		return false
	}
	state, hasAdvanced := c.sampler.RecordState()
	return hasAdvanced && state.HasBacklog
}

// fail completes every pending call with the connection's first error.
func (c *connection) fail(err error) {
	if !c.failure.CompareAndSwap(nil, &failure{err: err, time: time.Now()}) {
		return
	}
	c.mutex.Lock()
	pending := c.pending
	c.pending = nil
	c.mutex.Unlock()
	for _, call := range pending {
		call.done(nil, err)
	}
}
