package httpserver

import (
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
)

// maxDiscardedSize is the most unread input that is skipped to keep a connection.
const maxDiscardedSize = 256 << 10

// body is a request's body.
type body struct {
	connection *connection
	source     io.Reader
	// remaining is negative until the end of a chunked body.
	remaining int64
	// awaitsContinue means that the client sends the body only after "100 Continue".
	awaitsContinue bool
	isLong         bool
	err            error
}

func (b *body) Read(buffer []byte) (int, error) {
	c := b.connection
	if b.awaitsContinue {
		b.awaitsContinue = false
		b.err = c.write([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	switch {
	case b.err != nil:
		return 0, b.err
	case b.remaining == 0:
		return 0, io.EOF
	case b.remaining > 0 && int64(len(buffer)) > b.remaining:
		buffer = buffer[:b.remaining]
	}
	if b.remaining < 0 || c.reader.Buffered() == 0 {
		c.readDeadline.Extend(c.server.config.StallTimeout)
		// A long body also waits for the disks between its reads, which is no delay. Its trace starts after the last read.
		if b.isLong {
			defer c.trace.Reset()
		} else {
			defer stagetrace.StartSpan(c.trace, stagetrace.Client).End()
		}
	}
	size, err := b.source.Read(buffer)
	if b.remaining > 0 {
		b.remaining -= int64(size)
	} else if err == io.EOF {
		b.remaining = 0
	}
	if b.remaining == 0 {
		return size, io.EOF
	}
	if b.err = err; err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	return size, b.err
}

// Close does nothing: the connection disposes of unread input after the response.
func (b *body) Close() error { return nil }

func (b *body) isComplete() bool { return b.remaining == 0 }

// isDiscardable reports whether the start of the next request is known and near.
func (b *body) isDiscardable() bool {
	return b.err == nil && !b.awaitsContinue && 0 <= b.remaining && b.remaining <= maxDiscardedSize
}

// discard skips the unread input, and reports whether it has reached the next request.
func (b *body) discard() bool {
	c := b.connection
	if !b.isComplete() {
		c.isClaimed.Store(false) // Shutdown does not wait for it.
	}
	for err := error(nil); err == nil && !b.isComplete(); {
		c.readDeadline.Pin(time.Now().Add(c.server.config.Admission.LimitIdleTimeout(c.server.config.StallTimeout)))
		_, err = io.CopyN(io.Discard, b, drainStep)
	}
	return b.isComplete()
}
