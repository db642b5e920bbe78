package admission

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// A connection costs about connectionCostRatio times the computation that is measured.
	connectionCostRatio    = 2
	initialComputationTime = 300 * time.Microsecond

	maxHandshakeTimeout = 5 * time.Second
	// maxReplyDelay bounds how long a distant or stalled client keeps a handshake counted.
	maxReplyDelay = 100 * time.Millisecond
)

// handshakeBudget is the share of the threads' time for new connections, while other work waits for a thread and while none does.
type handshakeBudget struct {
	busyShare, idleShare float64
	burstDuration        time.Duration
}

var defaultBudget = handshakeBudget{busyShare: 0.3, idleShare: 0.9, burstDuration: 20 * time.Millisecond}

// handshakeLimiter paces TLS handshakes by their measured cost. That is elapsed time, so the rate
// also falls with a costlier key exchange, and when other processes take the cores.
type handshakeLimiter struct {
	budget     handshakeBudget
	saturation saturationMeter
	// Beyond maxHeldCount waiting handshakes, poolHandshakeTimeout applies to all clients. Each uses one of the node's connections.
	maxHeldCount int32
	// failover is nil unless Controller.ExpectFailover was called.
	failover *failoverPolicy
	// computationTime is a moving average. Racing updates may lose a sample, which is harmless.
	computationTime atomic.Int64
	waitingCount    atomic.Int32
	// lateCount is the handshakes that have waited for timeouts.Promised. The UploadLimiter resets it.
	lateCount atomic.Int32
	overdue   overdueFilter
	queue     queue
	bucket    tokenBucket

	mutex   sync.Mutex
	sources map[sourceKey]*source
}

func newHandshakeLimiter(config Config) *handshakeLimiter {
	l := &handshakeLimiter{budget: defaultBudget, maxHeldCount: int32(config.MaxConnections / 2), sources: make(map[sourceKey]*source)}
	l.saturation.threadCount, l.saturation.countRunnable = config.ThreadCount, countRunnableGoroutines
	l.computationTime.Store(int64(initialComputationTime))
	l.queue.initialize(l, config.Metrics, "handshake", &l.waitingCount)
	return l
}

// admit waits until the handshake that starts with hello may proceed. It returns nil to refuse it,
// or the function to call, once or more, when the client has replied or left.
//
// Nothing is authenticated yet, so the priorities only order the handshakes within the one budget.
// Among callers, a health check or a scrape is distinguished from a growing pool by having no other handshake in progress.
func (l *handshakeLimiter) admit(conn *Conn, hello []byte, helloAge time.Duration) (finish func(hasReplied bool)) {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	if conn.origin.isMonitoring() || bytes.Contains(hello, []byte(rpc.ALPNProtocol)) {
		if !l.queue.wait(conn, PriorityCritical) {
			return nil
		}
		return func(bool) {}
	}
	if !l.overdue.admit(helloAge) {
		l.queue.refusals.Inc()
		return nil
	}
	lateTimer := time.AfterFunc(timeouts.Promised-time.Millisecond, func() { l.lateCount.Add(1) })
	defer lateTimer.Stop()
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	key := sourceKey{ip: address.AddrPort().Addr()}
	copy(key.recordHeader[:], hello)
	s, p := l.retainSource(key)
	if !s.queue.wait(conn, PriorityDefault) {
		l.releaseSource(key)
		return nil
	}
	release := sync.OnceFunc(func() {
		s.release()
		l.releaseSource(key)
	})
	if !s.waitForBudget(conn, p) {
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

// recordComputation bounds the sample, which may include a collection or a pause of the process.
func (l *handshakeLimiter) recordComputation(duration time.Duration) {
	mean := l.computationTime.Load()
	l.computationTime.Add((min(int64(duration), 2*mean) - mean) / 32)
}

func (l *handshakeLimiter) acquire(now time.Time) time.Duration {
	share := l.budget.idleShare - (l.budget.idleShare-l.budget.busyShare)*l.saturation.measure(now)
	cost := connectionCostRatio * time.Duration(l.computationTime.Load())
	return l.bucket.take(now, share*float64(l.saturation.threadCount)/cost.Seconds(), l.budget.burstDuration)
}

func (l *handshakeLimiter) getTimeout(bool) time.Duration { return maxHandshakeTimeout }

func (l *handshakeLimiter) acquireOverdue(time.Duration) bool { return false }
