// Package tlsbatch sends many TLS records with one system call. crypto/tls makes one for
// each 16 KiB, and each also wakes the receiver. See journal/photo-replication.md.
package tlsbatch

import (
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
)

const (
	// Size is the plaintext of one batch, and about the memory that a Write holds while it waits.
	Size = 128 << 10
	// minSize is the length up to which a buffer is not worth copying.
	minSize = 32 << 10
)

type batchingConn struct {
	net.Conn

	mutex sync.Mutex
	batch *bufferpool.Buffer // nil outside of a batch.
}

// Wrap returns socket in a form that lets Write batch the records of a tls.Conn on it.
func Wrap(socket net.Conn) net.Conn { return &batchingConn{Conn: socket} }

// Write is buffers.WriteTo(conn), for any conn. No other Write on conn may be in progress.
func Write(conn net.Conn, buffers *net.Buffers) (err error) {
	var socket *batchingConn
	if secured, isSecured := conn.(*tls.Conn); isSecured {
		socket, _ = secured.NetConn().(*batchingConn)
	}
	if socket == nil {
		_, err = buffers.WriteTo(conn)
		return err
	}
	for _, buffer := range *buffers {
		for plaintext := range slices.Chunk(buffer, Size) {
			if len(plaintext) > minSize {
				socket.beginBatch(len(plaintext))
			}
			_, err = conn.Write(plaintext)
			if err = cmp.Or(err, socket.flush()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Writer is Write as an io.Writer.
type Writer struct{ Conn net.Conn }

func (w Writer) Write(buffer []byte) (int, error) {
	if err := Write(w.Conn, &net.Buffers{buffer}); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (c *batchingConn) beginBatch(plaintextLength int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = bufferpool.Get(plaintextLength)
	c.batch.Bytes = c.batch.Bytes[:0]
}

// Write is called by the tls.Conn with whole records, also by its reader for an alert.
func (c *batchingConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(record)
	}
	if len(c.batch.Bytes)+len(record) > cap(c.batch.Bytes) {
		if _, err := c.Conn.Write(c.batch.Bytes); err != nil {
			return 0, err
		}
		c.batch.Bytes = c.batch.Bytes[:0]
	}
	c.batch.Bytes = append(c.batch.Bytes, record...)
	return len(record), nil
}

func (c *batchingConn) flush() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch != nil {
		_, err = c.Conn.Write(c.batch.Bytes)
		c.batch.Release()
		c.batch = nil
	}
	return err
}
