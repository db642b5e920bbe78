// Package tlsbatch sends many TLS records with one system call. crypto/tls makes one for
// each 16 KiB, and each also wakes the receiver. See journal/photo-replication.md.
package tlsbatch

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

const (
	// Size is the plaintext of one batch, and about the memory that a Write holds while it waits.
	Size = 128 << 10
	// minSize is the length up to which a buffer is not worth copying.
	minSize = 32 << 10
	// recordSize is the plaintext of a full TLS record.
	recordSize = 16 << 10
)

type batchingConn struct {
	net.Conn

	mutex sync.Mutex
	batch *bufferpool.Buffer // nil outside of a batch.
	// isEnding makes the next record the last of the batch.
	isEnding bool
}

// Wrap returns socket in a form that lets Write batch the records of a tls.Conn on it.
func Wrap(socket net.Conn) net.Conn { return &batchingConn{Conn: socket} }

// BuffersWriter is a wrapper of a socket that passes buffers to the socket's writev.
type BuffersWriter interface {
	WriteBuffers(buffers *net.Buffers) (int64, error)
}

// Write is buffers.WriteTo(conn), for any conn. No other Write on conn may be in progress.
func Write(conn net.Conn, buffers *net.Buffers) (err error) {
	var socket *batchingConn
	switch conn := conn.(type) {
	case *tls.Conn:
		socket, _ = conn.NetConn().(*batchingConn)
	case BuffersWriter:
		_, err = conn.WriteBuffers(buffers)
		return err
	}
	if socket == nil {
		_, err = buffers.WriteTo(conn)
		return err
	}
	for _, buffer := range *buffers {
		for plaintext := range slices.Chunk(buffer, Size) {
			if len(plaintext) > minSize {
				err = socket.writeBatch(conn, plaintext)
			} else {
				_, err = conn.Write(plaintext)
			}
			if err != nil {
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

// writeBatch sends the batch from within the Write of its last record. tls.Conn.Close interrupts
// only a Write in progress, and would otherwise wait 5 s to send its alert.
func (c *batchingConn) writeBatch(secured net.Conn, plaintext []byte) error {
	c.beginBatch(len(plaintext))
	lastOffset := (len(plaintext) - 1) / recordSize * recordSize
	_, err := secured.Write(plaintext[:lastOffset])
	c.mutex.Lock()
	c.isEnding = true
	c.mutex.Unlock()
	if err == nil {
		_, err = secured.Write(plaintext[lastOffset:])
	}
	return err
}

func (c *batchingConn) beginBatch(plaintextLength int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch, c.isEnding = bufferpool.Get(plaintextLength), false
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
	if !c.isEnding {
		return len(record), nil
	}
	_, err := c.Conn.Write(c.batch.Bytes)
	c.batch.Release()
	c.batch = nil
	return len(record), err
}
