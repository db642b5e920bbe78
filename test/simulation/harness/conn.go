package harness

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	noDeadline          = time.Duration(math.MaxInt64)
	windowProbeInterval = 10 * time.Millisecond
)

type segment struct {
	data        []byte
	arrivalTime time.Duration
}

// conn is one end of a connection, with at most one Read at a time. Only a receive window blocks writes. It implements
// admission.Socket. Its times are those of GetElapsed, because the two ends have different clocks.
type conn struct {
	owner        *Endpoint
	peer         *conn
	changed      chan struct{}
	readTimer    *time.Timer
	incoming     []segment
	readDeadline time.Duration
	isClosed     bool
}

func newConn(owner *Endpoint) *conn {
	return &conn{owner: owner, changed: make(chan struct{}, 1), readTimer: time.NewTimer(0), readDeadline: noDeadline}
}

func (c *conn) wakeReader() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *conn) Read(buffer []byte) (int, error) {
	network := c.owner.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for {
		wakeTime := c.readDeadline
		switch now := GetElapsed(); {
		case c.isClosed:
			return 0, net.ErrClosed
		case now >= c.readDeadline:
			return 0, os.ErrDeadlineExceeded
		case network.isCutLocked(c.peer.owner, c.owner):
		case len(c.incoming) == 0 && c.peer.isClosed:
			return 0, io.EOF
		case len(c.incoming) == 0:
		case now >= c.incoming[0].arrivalTime:
			count := copy(buffer, c.incoming[0].data)
			c.incoming[0].data = c.incoming[0].data[count:]
			if len(c.incoming[0].data) == 0 {
				c.incoming = c.incoming[1:]
			}
			return count, nil
		default:
			wakeTime = min(wakeTime, c.incoming[0].arrivalTime)
		}
		network.mutex.Unlock()
		c.waitForChange(wakeTime)
		network.mutex.Lock()
	}
}

func (c *conn) waitForChange(wakeTime time.Duration) {
	if wakeTime == noDeadline {
		<-c.changed
		return
	}
	c.readTimer.Reset(wakeTime - GetElapsed())
	select {
	case <-c.changed:
	case <-c.readTimer.C:
	}
}

func (c *conn) isReceiveWindowFullLocked() bool {
	freeBytes := c.owner.host.receiveWindowBytes
	if freeBytes == 0 || c.isClosed {
		return false
	}
	for _, unread := range c.incoming {
		freeBytes -= len(unread.data)
	}
	return freeBytes <= 0
}

func (c *conn) Write(data []byte) (int, error) {
	network := c.owner.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for !c.isClosed && c.peer.isReceiveWindowFullLocked() {
		network.mutex.Unlock()
		time.Sleep(windowProbeInterval)
		network.mutex.Lock()
	}
	if c.isClosed {
		return 0, net.ErrClosed
	}
	latency := time.Duration(100+network.random.IntN(900))*time.Microsecond + c.owner.host.extraLatency
	if c.peer.incoming = append(c.peer.incoming, segment{slices.Clone(data), GetElapsed() + latency}); len(c.peer.incoming) == 1 {
		c.peer.wakeReader()
	}
	return len(data), nil
}

func (c *conn) closeLocked() {
	c.isClosed = true
	c.wakeReader()
	c.peer.wakeReader()
}

func (c *conn) Close() error {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.owner.network.mutex.Lock()
	defer c.owner.network.mutex.Unlock()
	c.readDeadline = noDeadline
	if !deadline.IsZero() {
		c.readDeadline = GetElapsed() + time.Until(deadline)
	}
	c.wakeReader()
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error  { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error      { return nil }
func (c *conn) LocalAddr() net.Addr                   { return c.owner }
func (c *conn) RemoteAddr() net.Addr                  { return c.peer.owner }
func (c *conn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
func (c *conn) CloseWrite() error                     { return errors.ErrUnsupported }
func (c *conn) SetLinger(int) error                   { return nil }
