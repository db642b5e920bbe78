package admission

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/timeouts"
)

const (
	// New connections may use these shares of the threads' time, while other work waits for a thread and while none does.
	busyHandshakeShare = 0.3
	idleHandshakeShare = 0.9
	// A connection costs about connectionCostRatio times the computation that is measured.
	connectionCostRatio    = 2
	initialComputationTime = 300 * time.Microsecond
	// maxComputationTime keeps a pause of the process from counting as the cost of a handshake.
	maxComputationTime     = 10 * time.Millisecond
	handshakeBurstDuration = 20 * time.Millisecond

	maxHandshakeTimeout = 5 * time.Second
	// maxReplyDelay bounds how long a distant or stalled client keeps a handshake counted.
	maxReplyDelay = 100 * time.Millisecond

	// Up to maxOverdueCount handshakes that a pause of the node has delayed by overdueAge are served. If more
	// arrive within overdueCountDelay, they are refused, and their clients try a node that need not catch up.
	overdueAge        = timeouts.Request
	maxOverdueCount   = 32
	overdueCountDelay = 15 * time.Millisecond
)

// handshakeLimiter paces TLS handshakes by their measured cost. That is elapsed time, so the rate
// also falls with a costlier key exchange, and when other processes take the cores.
type handshakeLimiter struct {
	saturation saturationMeter
	// refusesEarly is nil unless Controller.EnableEarlyRefusals was called.
	refusesEarly func() bool
	// computationTime is a moving average. Racing updates may lose a sample, which is harmless.
	computationTime            atomic.Int64
	waitingCount, overdueCount atomic.Int32
	oldestOverdueAge           atomic.Int64
	queue                      queue
	bucket                     tokenBucket

	mutex   sync.Mutex
	sources map[sourceKey]*source
}

func newHandshakeLimiter(config Config) *handshakeLimiter {
	l := &handshakeLimiter{sources: make(map[sourceKey]*source)}
	l.saturation.threadCount, l.saturation.countRunnable = config.ThreadCount, countRunnableGoroutines
	l.computationTime.Store(int64(initialComputationTime))
	l.queue.initialize(l, config.Metrics, "handshake", &l.waitingCount)
	return l
}

// admit waits until the handshake that starts with hello may proceed. It returns nil to refuse it,
// or the function to call, once or more, when the client has replied or left.
//
// Nothing is authenticated yet, so the priorities only order the handshakes within the one budget.
// A health check or a scrape is distinguished from a growing pool by having no other handshake in progress.
func (l *handshakeLimiter) admit(conn *Conn, hello []byte, helloAge time.Duration) (finish func(hasReplied bool)) {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	if bytes.Contains(hello, []byte(rpc.ALPNProtocol)) {
		if !l.queue.wait(conn, PriorityCritical) {
			return nil
		}
		return func(bool) {}
	}
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	key := sourceKey{ip: address.AddrPort().Addr()}
	copy(key.recordHeader[:], hello)
	s, p := l.retainSource(key)
	if p == PriorityDefault && helloAge > overdueAge && !l.admitOverdue(helloAge) || !s.queue.wait(conn, PriorityDefault) {
		l.releaseSource(key)
		return nil
	}
	release := sync.OnceFunc(func() {
		s.release()
		l.releaseSource(key)
	})
	if !l.queue.wait(conn, p) {
		release()
		return nil
	}
	timer := time.AfterFunc(maxReplyDelay, release)
	return func(hasReplied bool) {
		if !hasReplied {
			s.queue.recordLoss()
		}
		timer.Stop()
		release()
	}
}

// admitOverdue reports whether a handshake that has timed out in the kernel's queue is one of few.
// Refusals follow the arrivals at twice their rate: all retries at once would need as many new connections.
func (l *handshakeLimiter) admitOverdue(helloAge time.Duration) bool {
	defer l.overdueCount.Add(-1)
	if l.overdueCount.Add(1) == 1 {
		l.oldestOverdueAge.Store(int64(helloAge))
	}
	time.Sleep(overdueCountDelay)
	if l.overdueCount.Load() <= maxOverdueCount {
		return true
	}
	time.Sleep(min((time.Duration(l.oldestOverdueAge.Load())-helloAge)/2, overdueAge))
	l.queue.refusals.Inc()
	return false
}

func (l *handshakeLimiter) retainSource(key sourceKey) (*source, Priority) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s := l.sources[key]; s != nil {
		s.referenceCount++
		return s, PriorityDefault
	}
	s := newSource(l)
	l.sources[key] = s
	return s, PriorityHigh
}

func (l *handshakeLimiter) releaseSource(key sourceKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sources[key].referenceCount--
	if l.sources[key].referenceCount == 0 {
		delete(l.sources, key)
	}
}

func (l *handshakeLimiter) recordComputation(duration time.Duration) {
	l.computationTime.Add((int64(min(duration, maxComputationTime)) - l.computationTime.Load()) / 32)
}

func (l *handshakeLimiter) acquire(now time.Time) time.Duration {
	share := idleHandshakeShare - (idleHandshakeShare-busyHandshakeShare)*l.saturation.measure(now)
	cost := connectionCostRatio * time.Duration(l.computationTime.Load())
	return l.bucket.take(now, share*float64(l.saturation.threadCount)/cost.Seconds(), handshakeBurstDuration)
}

func (l *handshakeLimiter) getTimeout(bool) time.Duration { return maxHandshakeTimeout }

func (l *handshakeLimiter) acquireOverdue(time.Duration) bool { return false }
