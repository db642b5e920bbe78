package client

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/dial"
)

const (
	// deadConnectionTimeout bounds the retransmissions on a connection whose server answers pings.
	deadConnectionTimeout = 2 * time.Second
	// answerTimeout bounds the wait for bytes that a server sends at once. A busy one queues a TLS handshake for 5 s.
	answerTimeout = 10 * time.Second
	// serverStallTimeout is how long a server waits for a stalled body, or for its peers.
	serverStallTimeout = 30 * time.Second
)

var (
	errSilentServer   = errors.New("the server stopped answering")
	errDeadConnection = errors.New("the connection is dead")
)

// progressMonitor decides when one transfer has failed. It counts checks and not elapsed
// time, so that a pause of this process fails nothing.
type progressMonitor struct {
	// upload is nil for a download.
	upload *source
	// failedRoundCount is how often a download has just failed at every replica.
	failedRoundCount int
	// linkDelay extends every timeout.
	linkDelay time.Duration
	// isSilentOnWorkingLink exempts the silence timeout from linkDelay.
	isSilentOnWorkingLink bool
	// sourceEventCount rises before and after each read of the upload's content. It alone is safe for concurrent use.
	sourceEventCount atomic.Uint64

	lastEventCount, lastAcknowledgedBytes uint64
	// stalledTime is the time without progress, and silentTime that without an answered ping either.
	stalledTime, silentTime time.Duration
	totalTime               time.Duration
	// pingResult is nil unless a ping is in progress.
	pingResult chan error
}

func (m *progressMonitor) recordProgress() { m.stalledTime, m.silentTime = 0, 0 }

// check is called for each pingInterval in which nothing arrived. It returns an error if the transfer must end.
func (m *progressMonitor) check(state dial.SendState, ping func(timeout time.Duration) error) error {
	m.totalTime += pingInterval
	m.stalledTime += pingInterval
	m.silentTime += pingInterval
	eventCount := m.sourceEventCount.Load()
	if state.AcknowledgedBytes != m.lastAcknowledgedBytes && m.lastAcknowledgedBytes != 0 ||
		eventCount != m.lastEventCount && !state.IsRetransmitting {
		m.recordProgress()
	}
	m.lastEventCount, m.lastAcknowledgedBytes = eventCount, state.AcknowledgedBytes
	if isReadingSource := eventCount%2 == 1; isReadingSource && !state.IsRetransmitting {
		m.stalledTime = 0 // A slow caller is no failure of the server.
	}

	extraTime := m.getExtraTime()
	silenceTimeout, stallTimeout := m.getSilenceTimeout()+extraTime, answerTimeout+extraTime
	if eventCount > 0 {
		stallTimeout += serverStallTimeout
	}
	m.exchangePing(func() error { return ping(silenceTimeout) })
	switch {
	case m.isSilentOnWorkingLink && m.silentTime > m.getSilenceTimeout():
		return fmt.Errorf("%w: no progress and no ping for %v while other nodes answered", errSilentServer, m.silentTime)
	case m.silentTime > silenceTimeout:
		return fmt.Errorf("%w: no progress and no ping for %v", errSilentServer, silenceTimeout)
	case state.IsRetransmitting && m.stalledTime >= max(deadConnectionTimeout+extraTime, silenceTimeout):
		return fmt.Errorf("%w: no byte was acknowledged for %v", errDeadConnection, m.stalledTime)
	case m.stalledTime >= stallTimeout:
		return fmt.Errorf("%w: no progress for %v", errDeadConnection, m.stalledTime)
	}
	return nil
}

// getExtraTime grows with the age of an upload on a congested link, since a new attempt starts
// from the first byte, and the longer an upload lasts, the longer is its worst series of losses.
func (m *progressMonitor) getExtraTime() time.Duration {
	if m.upload == nil || m.linkDelay == 0 {
		return m.linkDelay
	}
	return max(m.linkDelay, min(m.totalTime/2, serverStallTimeout))
}

// getSilenceTimeout grows with the failures of a call, because a full link delays pings as a pause of the server does.
func (m *progressMonitor) getSilenceTimeout() time.Duration {
	switch {
	case m.upload == nil:
		return pingTimeout << min(2*m.failedRoundCount, 3)
	case !m.upload.isRepeatable():
		return serverStallTimeout
	}
	return pingTimeout << min(m.upload.sends.failureCount, 4)
}

// exchangePing takes the result of the last ping, and starts the next unless the transfer advances.
// A failed ping proves nothing by itself: its queue may be full, or its connection closed for a new token.
func (m *progressMonitor) exchangePing(ping func() error) {
	select {
	case err := <-m.pingResult:
		if m.pingResult = nil; err == nil {
			m.silentTime = min(m.silentTime, pingInterval)
		}
	default:
	}
	if m.pingResult == nil && m.silentTime > 0 {
		result := make(chan error, 1)
		m.pingResult = result
		go func() { result <- ping() }()
	}
}

// monitoredReader reports the reads of an upload's content to a monitor.
type monitoredReader struct {
	*sourceReader
	monitor *progressMonitor
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	r.monitor.sourceEventCount.Add(1)
	defer r.monitor.sourceEventCount.Add(1)
	return r.sourceReader.Read(buffer)
}
