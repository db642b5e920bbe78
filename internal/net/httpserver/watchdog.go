package httpserver

import (
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

// stallCheckCount is the number of checks in each StallTimeout. Counting checks, not elapsed time,
// keeps a pause of this process from closing connections.
const stallCheckCount = 15

// maxWriteCheckCount replaces stallCheckCount for a blocked write while the node has resources to spare. A receiver
// opens its TCP window only when much of its buffer is free, so a proxy with a slow client acknowledges nothing for minutes.
const maxWriteCheckCount = 10 * stallCheckCount

// progress changes while a connection sends a response. A deadline on each write could not replace it,
// because a write of 256 KiB to a slow client takes minutes.
type progress struct {
	writeSequence     uint64
	acknowledgedBytes uint64
}

// watchConnections ends stalled requests until the server closes.
func (s *Server) watchConnections() {
	for async.Sleep(s.ctx, s.config.StallTimeout/stallCheckCount) {
		s.checkConnections()
	}
}

// checkConnections halves writeCheckLimit while resources are low, so that the longest stalls end first.
// The limit recovers more slowly than a stall grows, so that downloads which stalled together all end.
func (s *Server) checkConnections() {
	if s.config.Admission.IsLowOnResources() || s.isClosing.Load() {
		s.writeCheckLimit = max(s.writeCheckLimit/2, stallCheckCount)
	} else {
		s.writeCheckLimit = min(s.writeCheckLimit+0.5, maxWriteCheckCount)
	}
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		c.checkProgress(int(s.writeCheckLimit))
	}
}

// checkProgress ends a request whose client has read nothing in writeCheckLimit checks, or disconnected StallTimeout ago.
// A client that has closed only its own side looks disconnected, and gets that time for its response.
func (c *connection) checkProgress(writeCheckLimit int) {
	if !c.isClaimed.Load() {
		return
	}
	current := progress{c.writeSequence.Load(), c.admitted.GetAcknowledgedBytes()}
	isWriting := current.writeSequence%2 == 1
	if current != c.lastProgress || !isWriting && !c.admitted.HasClientClosed() {
		c.lastProgress, c.stalledCheckCount = current, 0
		return
	}
	if c.stalledCheckCount++; c.stalledCheckCount < stallCheckCount || isWriting && c.stalledCheckCount < writeCheckLimit {
		return
	}
	c.cancel()
	if isWriting {
		// A reset frees the unsent bytes in the kernel. Both calls fail only on a closed socket.
		_ = c.admitted.SetLinger(0)
		_ = c.admitted.SetWriteDeadline(time.Now())
	}
}

// beginWrite and endWrite surround each write to the socket.
func (c *connection) beginWrite() { c.writeSequence.Add(1) }
func (c *connection) endWrite()   { c.writeSequence.Add(1) }
