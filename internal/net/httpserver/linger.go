package httpserver

import (
	"io"
	"time"
)

const (
	// lingerTimeout is how long a closing connection waits for the client's close.
	lingerTimeout = 500 * time.Millisecond
	// The rest of a refused body is discarded for up to maxDrainTime, while drainStep bytes arrive in each StallTimeout.
	maxDrainTime = 10 * time.Minute
	drainStep    = 16 << 10
)

// linger discards input after the last response. Closing a socket with unread input resets it. That can
// destroy the response, and gives a broken pipe to a client that writes its whole body before it reads.
func (c *connection) linger() {
	socket, canCloseWrite := c.socket.(interface{ CloseWrite() error })
	if !canCloseWrite || socket.CloseWrite() != nil {
		return
	}
	c.admitted.EndRequest()
	timeout, end := lingerTimeout, time.Now().Add(lingerTimeout)
	if isSending := !c.body.isComplete() && c.body.err == nil; isSending && c.admitted.BeginDrain() {
		timeout, end = c.server.config.StallTimeout, time.Now().Add(maxDrainTime)
		c.isClaimed.Store(false) // Shutdown does not wait for it.
	}
	// Reading below TLS saves the decryption.
	for err := error(nil); err == nil && time.Now().Before(end); {
		_ = c.admitted.SetReadDeadline(time.Now().Add(c.server.config.Admission.LimitIdleTimeout(timeout))) // On a closed socket, the read fails too.
		_, err = io.CopyN(io.Discard, c.admitted, drainStep)
	}
}
