package admission

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// New connections may use these shares of the threads' time, while the node is busy with requests and otherwise.
	busyHandshakeShare = 0.3
	idleHandshakeShare = 0.9
	// A connection costs about connectionCostRatio times the computation that is measured.
	connectionCostRatio    = 2
	initialComputationTime = 300 * time.Microsecond
	// maxComputationTime keeps a pause of the process from counting as the cost of a handshake.
	maxComputationTime     = 10 * time.Millisecond
	handshakeBurstDuration = 20 * time.Millisecond

	// poolHandshakeTimeout applies to a client that opens many connections to a busy node. Its
	// retry finds one of them open sooner than this handshake would start.
	poolHandshakeTimeout = 400 * time.Millisecond
	maxHandshakeTimeout  = 5 * time.Second
)

// handshakeLimiter paces TLS handshakes by their measured cost. That is elapsed time, so the rate
// also falls with a costlier key exchange, and when other processes take the cores.
type handshakeLimiter struct {
	threadCount int
	isNodeBusy  func() bool
	// computationTime is a moving average. Racing updates may lose a sample, which is harmless.
	computationTime atomic.Int64
	queue           queue
	bucket          tokenBucket

	mutex         sync.Mutex
	waitingCounts map[source]int
}

// source stands for a client program. Programs on one host differ in the length of their ClientHello.
type source struct {
	ip           netip.Addr
	recordHeader [5]byte
}

func newHandshakeLimiter(config Config, isNodeBusy func() bool) *handshakeLimiter {
	l := &handshakeLimiter{threadCount: config.ThreadCount, isNodeBusy: isNodeBusy, waitingCounts: make(map[source]int)}
	l.computationTime.Store(int64(initialComputationTime))
	l.queue.initialize(l, config.Metrics, "handshake")
	return l
}

// admit waits until the handshake that starts with hello may proceed.
//
// Nothing is authenticated yet, so the priorities only order the handshakes within the one budget.
// A health check or a scrape is told from a pool that grows by having no other handshake waiting.
func (l *handshakeLimiter) admit(conn *Conn, hello []byte) bool {
	if conn.isDisconnected() {
		return false // A node that resumes finds thousands of these.
	}
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	client := source{ip: address.AddrPort().Addr()}
	copy(client.recordHeader[:], hello)

	p := priorityDefault
	if l.addWaitingCount(client, 1) == 1 {
		p = priorityFirstOfSource
	}
	defer l.addWaitingCount(client, -1)
	if bytes.Contains(hello, []byte(rpc.ALPNProtocol)) {
		p = priorityPeer
	}
	return l.queue.wait(conn, p)
}

func (l *handshakeLimiter) addWaitingCount(client source, delta int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitingCounts[client] += delta
	count := l.waitingCounts[client]
	if count == 0 {
		delete(l.waitingCounts, client)
	}
	return count
}

func (l *handshakeLimiter) recordComputation(duration time.Duration) {
	l.computationTime.Add((int64(min(duration, maxComputationTime)) - l.computationTime.Load()) / 32)
}

func (l *handshakeLimiter) acquire(now time.Time) time.Duration {
	share := idleHandshakeShare
	if l.isNodeBusy() {
		share = busyHandshakeShare
	}
	cost := connectionCostRatio * time.Duration(l.computationTime.Load())
	return l.bucket.take(now, share*float64(l.threadCount)/cost.Seconds(), handshakeBurstDuration)
}

func (l *handshakeLimiter) getTimeout(p priority) time.Duration {
	if p == priorityDefault && l.isNodeBusy() {
		return poolHandshakeTimeout
	}
	return maxHandshakeTimeout
}

func (l *handshakeLimiter) acquireOverdue(time.Duration) bool { return false }
