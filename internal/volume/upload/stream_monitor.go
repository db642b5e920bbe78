package upload

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/dial"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

const (
	checkInterval = 250 * time.Millisecond
	// deadStreamTimeout is how long the peer's kernel may leave retransmissions and probes unanswered. After
	// that, a new connection is faster than TCP's backoff, which reaches two minutes.
	deadStreamTimeout = 5 * time.Second
	// deadIdleStreamTimeout applies to a pooled stream on which nothing has been acknowledged yet. Replacing it loses no progress.
	deadIdleStreamTimeout = time.Second
)

// streamKeepAlive makes the kernel probe a stream that has nothing to send, such as one that waits for a vote.
var streamKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 120}

var (
	errDeadStream    = errors.New("the connection is dead: the peer acknowledges no packet")
	errStalledStream = fmt.Errorf("the stream made no progress for %v", replicaTimeout)
)

// streamMonitor closes a stream on which a write or a read makes no progress. It counts
// checks and not elapsed time, so that a pause of this process fails nothing.
type streamMonitor struct {
	conn net.Conn
	// socket is nil on a simulated network.
	socket *net.TCPConn

	mutex             sync.Mutex
	timer             *time.Timer
	isWaiting         bool
	deadTimeout       time.Duration
	acknowledgedBytes uint64
	// stalledTime is the time without progress, and unansweredTime the last part of it without any acknowledgment.
	stalledTime, unansweredTime time.Duration
	err                         error
}

func newStreamMonitor(conn net.Conn, wasIdle bool) *streamMonitor {
	m := &streamMonitor{conn: conn, deadTimeout: deadStreamTimeout}
	m.socket, _ = tlsbatch.GetSocket(conn).(*net.TCPConn)
	if wasIdle {
		m.deadTimeout = deadIdleStreamTimeout
	} else if m.socket != nil {
		_ = m.socket.SetKeepAliveConfig(streamKeepAlive) // On a closed socket, the first write fails too.
	}
	m.acknowledgedBytes = m.getSendState().AcknowledgedBytes
	return m
}

func (m *streamMonitor) getSendState() dial.SendState {
	if m.socket == nil {
		return dial.SendState{}
	}
	return dial.GetSendState(m.socket)
}

func (m *streamMonitor) beginWait() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isWaiting, m.stalledTime, m.unansweredTime = true, 0, 0
	if m.timer == nil {
		m.timer = time.AfterFunc(checkInterval, m.checkProgress)
	} else {
		m.timer.Reset(checkInterval)
	}
}

// endWait returns why the monitor closed the stream, or else operationErr.
func (m *streamMonitor) endWait(operationErr error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isWaiting = false
	m.timer.Stop()
	if m.err != nil {
		return m.err
	}
	return operationErr
}

func (m *streamMonitor) checkProgress() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isWaiting {
		return
	}
	if m.err = m.recordState(m.getSendState()); m.err == nil {
		m.timer.Reset(checkInterval)
		return
	}
	if m.socket != nil {
		_ = m.socket.SetLinger(0) // The kernel must not deliver the request after that of the next attempt.
	}
	_ = tlsbatch.GetSocket(m.conn).Close()
}

// recordState is called for each checkInterval of a wait. It returns an error if the stream must end.
func (m *streamMonitor) recordState(state dial.SendState) error {
	m.stalledTime += checkInterval
	m.unansweredTime += checkInterval
	if state.AcknowledgedBytes != m.acknowledgedBytes {
		m.acknowledgedBytes, m.deadTimeout = state.AcknowledgedBytes, deadStreamTimeout
		m.stalledTime, m.unansweredTime = 0, 0
	} else if !state.IsRetransmitting && !state.IsProbing {
		m.unansweredTime = 0
	}
	switch {
	case m.unansweredTime >= m.deadTimeout:
		return errDeadStream
	case m.stalledTime >= replicaTimeout:
		return errStalledStream
	}
	return nil
}
