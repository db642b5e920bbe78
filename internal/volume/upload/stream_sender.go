package upload

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

const (
	maxIdleStreams    = 256
	idleStreamTimeout = time.Minute
	// A dial times out before TCP sends its first packet again, and one lost packet must not cost an upload.
	maxDialAttempts = 4
)

// streamPool has the idle streams to one peer. The zero value is empty.
type streamPool struct {
	mutex    sync.Mutex
	idle     []idleStream // Least recently used first.
	isClosed bool
}

type idleStream struct {
	conn   net.Conn
	expiry *time.Timer
}

// take returns an idle stream, which the peer may have closed, or nil.
func (p *streamPool) take() net.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		last := p.idle[len(p.idle)-1]
		p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
		if last.expiry.Stop() {
			return last.conn
		}
	}
	return nil
}

func (p *streamPool) put(conn net.Conn, owner *async.Tracker) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		_ = conn.Close()
		return
	}
	if len(p.idle) == maxIdleStreams {
		p.idle[0].expiry.Reset(0)
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	p.idle = append(p.idle, idleStream{conn, owner.AfterFunc(idleStreamTimeout, func() { _ = conn.Close() })})
}

func (p *streamPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.closeIdleStreams()
}

func (p *streamPool) closeIdleStreams() {
	for conn := p.take(); conn != nil; conn = p.take() {
		_ = conn.Close()
	}
}

// remoteCopy is a copyWriter for the replica at a peer. After a pause that is shorter than
// replicaTimeout, the replica continues where it stopped. The end of its context interrupts it.
type remoteCopy struct {
	peer    *peer
	scheme  *digest.Scheme
	conn    net.Conn
	monitor *streamMonitor
	// request is the first frame, until it is sent.
	request     []byte
	stopClosing func() bool
	// isUnconfirmed is set while a stream that was idle has not answered.
	isUnconfirmed bool
	// wasClosedWhileIdle is set if such a stream has failed, which says nothing about a new one.
	wasClosedWhileIdle bool
	isReusable         bool
}

func (p *peer) openCopy(ctx context.Context, scheme *digest.Scheme, request *protocol.ReplicateRequest) (*remoteCopy, error) {
	c := &remoteCopy{peer: p, scheme: scheme, request: encodeFrame(request), conn: p.streams.take()}
	c.isUnconfirmed = c.conn != nil
	for attempt := 1; c.conn == nil; attempt++ {
		var err error
		if c.conn, err = protocol.ReplicateStream.Open(ctx, p.client); err != nil && attempt == maxDialAttempts {
			return nil, err
		}
	}
	c.monitor = newStreamMonitor(c.conn, c.isUnconfirmed)
	c.stopClosing = context.AfterFunc(ctx, func() { _ = c.conn.Close() })
	return c, nil
}

// send writes the request if it is due, a frame for content unless that is nil, and suffix.
func (c *remoteCopy) send(content [][]byte, suffix []byte) error {
	prefix, length := c.request, 0
	for _, segment := range content {
		length += len(segment)
	}
	if length > 0 {
		prefix = appendLength(prefix, uint32(length))
	}
	c.request = nil
	c.monitor.beginWait()
	err := c.endWait(tlsbatch.Write(c.conn, new(slices.Concat(net.Buffers{prefix}, content, net.Buffers{suffix}))))
	c.wasClosedWhileIdle = err != nil && c.isUnconfirmed
	return err
}

// endWait closes the idle streams if this one is dead. They took the same path, and each would cost another timeout.
func (c *remoteCopy) endWait(operationErr error) error {
	err := c.monitor.endWait(operationErr)
	if errors.Is(err, errDeadStream) {
		c.peer.streams.closeIdleStreams()
	}
	return err
}

// receiveVote reads the answer to a send that returned sendErr. For an echo, the vote has errProbe.
func (c *remoteCopy) receiveVote(sendErr error) vote {
	if sendErr != nil {
		return vote{err: sendErr}
	}
	var response protocol.ReplicateResponse
	c.monitor.beginWait()
	err := c.endWait(readMessage(c.conn, &response))
	if err == nil || errors.Is(err, errProbe) {
		c.peer.countAnswer(nil)
		c.isUnconfirmed = false
	}
	c.wasClosedWhileIdle = c.isUnconfirmed
	c.isReusable = err == nil && response.Vote == protocol.Vote_VOTE_STORED
	return decodeVote(&response, err)
}

func (c *remoteCopy) write(content [][]byte) (refusal vote, isWritten bool) {
	answer := c.receiveVote(c.send(content, appendLength(nil, probeLength)))
	return answer, errors.Is(answer.err, errProbe)
}

func (c *remoteCopy) commit(sum digest.Sum) vote {
	return c.receiveVote(c.send(nil, encodeTrailer(c.scheme, sum)))
}

func (c *remoteCopy) close() {
	if c.stopClosing() && c.isReusable {
		c.peer.streams.put(c.conn, &c.peer.replicator.tasks)
	} else {
		_ = c.conn.Close()
	}
}
