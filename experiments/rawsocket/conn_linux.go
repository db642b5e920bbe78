// Package rawsocket makes small reads and writes on a TCP connection cheaper.
package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxRawSize bounds the time for which a goroutine holds its thread and cannot be preempted.
const maxRawSize = 64 << 10

// Conn is a TCP connection whose small reads and writes do not tell the Go scheduler that they may block.
//
// They cannot block, because the socket is in non-blocking mode. But an ordinary system call wakes the
// runtime's monitor thread, and one that lasts 20 µs, as a send often does, makes the monitor hand the
// processor to another thread. journal/system-calls.md has the figures.
//
// The embedded type keeps writev and sendfile available.
type Conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer direction
}

// direction holds the arguments and results of one call, so that its callback is allocated only once.
type direction struct {
	mu       sync.Mutex
	callback func(descriptor uintptr) (isDone bool)
	buffer   []byte
	size     int
	errno    syscall.Errno
}

// Wrap returns conn as a Conn.
func Wrap(conn *net.TCPConn) *Conn {
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	c := &Conn{TCPConn: conn, raw: raw}
	c.reader.callback = func(descriptor uintptr) bool { return c.reader.transfer(syscall.SYS_READ, descriptor) }
	c.writer.callback = func(descriptor uintptr) bool {
		for c.writer.transfer(syscall.SYS_WRITE, descriptor) {
			if c.writer.errno != 0 || c.writer.size == len(c.writer.buffer) {
				return true
			}
		}
		return false
	}
	return c
}

// transfer makes one system call on the rest of the buffer. It returns false if the socket is not ready.
func (d *direction) transfer(call, descriptor uintptr) bool {
	for {
		size, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&d.buffer[d.size])), uintptr(len(d.buffer)-d.size))
		switch errno {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		case 0:
			d.size += int(size)
		}
		d.errno = errno
		return true
	}
}

// run passes the callback to wait, which repeats it when the socket becomes ready, and honors deadlines and Close.
func (d *direction) run(name string, buffer []byte, wait func(func(uintptr) bool) error) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.buffer, d.size, d.errno = buffer, 0, 0
	err := wait(d.callback)
	d.buffer = nil
	if err == nil && d.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, d.errno)}
	}
	return d.size, err
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxRawSize {
		return c.TCPConn.Read(buffer)
	}
	size, err := c.reader.run("read", buffer, c.raw.Read)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

func (c *Conn) Write(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxRawSize {
		return c.TCPConn.Write(buffer)
	}
	return c.writer.run("write", buffer, c.raw.Write)
}
