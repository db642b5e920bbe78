package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// pauseCheckInterval is the silence after which a node is pinged, and the least time that it has to answer.
	pauseCheckInterval = 100 * time.Millisecond
	// A ping that takes maxPingLatency or longer has measured a pause, not the distance to the node.
	maxPingLatency = 500 * time.Millisecond
)

// pauseDetector distinguishes a paused node from an overloaded one sooner than the
// latency of calls can, because a ping does not wait in the queues of the handlers.
type pauseDetector struct {
	// pingedAt is the time, since processStart, at which the unanswered ping was sent, or 0.
	pingedAt    atomic.Int64
	pingLatency atomic.Int64
}

// startPing does nothing while an earlier ping is unanswered.
func (d *pauseDetector) startPing(client *Client) {
	startTime := time.Now()
	if !d.pingedAt.CompareAndSwap(0, int64(startTime.Sub(processStart))) {
		return
	}
	Ping.Start(client, new(Bytes), func(*Bytes, error) { // An error also fails the calls on the connection.
		if latency := time.Since(startTime); latency < maxPingLatency {
			d.pingLatency.Store(int64(latency))
		}
		d.pingedAt.Store(0)
	})
}

func (d *pauseDetector) isPingOverdue() bool {
	pingedAt := time.Duration(d.pingedAt.Load())
	return pingedAt != 0 && time.Since(processStart)-pingedAt >= max(pauseCheckInterval, 2*time.Duration(d.pingLatency.Load()))
}
