package admission

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	acceptWindow = 100 * time.Millisecond
	// A window is congested if clients abandon more connections than maxAbandonedPerThread for each of at least two threads.
	// That is also the lowest limit on accepts, and the highest is acceptLimitRange times that.
	maxAbandonedPerThread = 4
	acceptLimitRange      = 32
	acceptLimitGrowth     = 1.1

	// Clients also cancel requests at a healthy node. So those count only while a limit applies, or
	// the first data of new connections waits for saturatedAcceptDelay on average.
	saturatedAcceptDelay = 40 * time.Millisecond
	// A window is blocked if the listen queue is full, and at most maxConnectedShare of the accepted connections still have a client.
	maxConnectedShare = 0.1
	// The first toleratedWindowCount congested windows start no limit, because the backlog of a pause fills that many.
	toleratedWindowCount = 2
	// A limit falls only for busyLifetime after over busyRunnablePerThread goroutines have waited for each thread. So no client can keep it low at an idle node.
	busyRunnablePerThread = 32
	busyLifetime          = time.Second
	// After maxFallDuration a limit only rises, so that clients which always cancel some requests cannot keep it at a busy node.
	maxFallDuration = 15 * time.Second

	// Local callers get refusals for refusalWindowCount windows instead. Their requests time out because each has waited in
	// its caller's queue until just before its deadline, and only answers that take no time empty that queue.
	refusalWindowCount = 7

	// Under a limit, the listen backlog holds the accepts of backlogDuration, and at least minBacklog.
	backlogDuration = 20 * time.Millisecond
	minBacklog      = 4
)

// acceptLimiter limits the rate of accepts while a saturated node works on connections that clients abandon.
//
// An HTTP/1.1 client closes a connection to time out or to cancel a hedge, and opens another to retry. Accepting and closing
// those can take all of a node's CPU, so that every attempt times out, also after the load has fallen. The limit comes with
// a short listen backlog. The kernel then drops the excess SYNs, and the clients of the accepted connections are still there.
//
// The kernel drops the SYNs of peers and health checks too. So at a volume server a limit starts only when a full
// listen queue already does that. At a metadata node, the requests of other callers fail before the queue is full.
type acceptLimiter struct {
	maxAbandonedCount, busyRunnableCount int
	hasOnlyLocalCallers                  bool
	countRunnable                        func() int
	isVolumeServer                       func() bool
	isQueueFull                          func(*net.TCPListener) bool
	// isRunning and isSaturated change only under the mutex. Windows end only while isRunning.
	isRunning, isSaturated atomic.Bool
	abandonedCount         atomic.Int32
	// refusingWindowCount is the remaining windows in which requests are refused.
	refusingWindowCount atomic.Int32

	mutex sync.Mutex
	// listeners has the arguments of Controller.WaitToAccept.
	listeners []*net.TCPListener
	// acceptsPerSecond is 0 without a limit.
	acceptsPerSecond                    float64
	bucket                              tokenBucket
	congestedWindowCount, acceptedCount int
	connectedCount                      int
	acceptDelaySum                      time.Duration
	busyTime, limitStartTime            time.Time
}

func newAcceptLimiter(config Config) *acceptLimiter {
	l := &acceptLimiter{
		maxAbandonedCount: maxAbandonedPerThread * max(2, config.ThreadCount), hasOnlyLocalCallers: config.HasOnlyLocalCallers,
		busyRunnableCount: busyRunnablePerThread * config.ThreadCount, countRunnable: countRunnableGoroutines, isQueueFull: isListenQueueFull,
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_admission_accept_limit", Help: "Limit on new connections per second while clients abandon theirs, or 0 for none.",
	}, l.getLimit)
	return l
}

func (l *acceptLimiter) getLimit() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.acceptsPerSecond
}

// WaitToAccept precedes each accept from a listener of the node.
func (c *Controller) WaitToAccept(listener *net.TCPListener) {
	for delay := c.accepts.acquire(listener); delay > 0; delay = c.accepts.acquire(listener) {
		time.Sleep(delay)
	}
}

func (l *acceptLimiter) acquire(listener *net.TCPListener) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.listeners, listener) {
		l.listeners = append(l.listeners, listener)
	}
	// No connection can enter the queue until those beyond a shortened backlog have left it.
	if l.acceptsPerSecond == 0 || exceedsBacklog(listener) {
		return 0
	}
	return l.bucket.take(time.Now(), l.acceptsPerSecond, 2*backlogDuration)
}

// recordAccept takes the time for which the first data of a connection has waited in the kernel, and whether its client has left.
func (l *acceptLimiter) recordAccept(delay time.Duration, isDisconnected bool) {
	if delay < saturatedAcceptDelay && !l.isRunning.Load() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acceptedCount, l.acceptDelaySum = l.acceptedCount+1, l.acceptDelaySum+delay
	if !isDisconnected {
		l.connectedCount++
	}
	if !l.isRunning.Swap(true) {
		time.AfterFunc(acceptWindow, l.endWindow)
	}
}

func (l *acceptLimiter) endWindow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refusingWindowCount.Load() > 0 {
		l.refusingWindowCount.Add(-1)
	}
	previousLimit := l.acceptsPerSecond
	l.updateLimitLocked(int(l.abandonedCount.Swap(0)) > l.maxAbandonedCount)
	if l.acceptsPerSecond != previousLimit {
		backlog := maxBacklog
		if l.acceptsPerSecond > 0 {
			backlog = max(minBacklog, int(l.acceptsPerSecond*backlogDuration.Seconds()))
		}
		for _, listener := range l.listeners {
			setBacklog(listener, backlog)
		}
	}
	isDelayed := l.acceptDelaySum >= saturatedAcceptDelay*time.Duration(max(1, l.acceptedCount))
	l.isSaturated.Store(isDelayed || l.acceptsPerSecond > 0 || l.acceptedCount == 0 && l.congestedWindowCount > 0)
	l.acceptedCount, l.connectedCount, l.acceptDelaySum = 0, 0, 0
	if l.isRunning.Store(l.isSaturated.Load() || l.congestedWindowCount > 0 || l.refusingWindowCount.Load() > 0); l.isRunning.Load() {
		time.AfterFunc(acceptWindow, l.endWindow)
	}
}

func (l *acceptLimiter) isBlockedLocked() bool {
	return float64(l.connectedCount) <= maxConnectedShare*float64(l.acceptedCount) && slices.ContainsFunc(l.listeners, l.isQueueFull)
}

func (l *acceptLimiter) updateLimitLocked(isCongested bool) {
	if l.countRunnable() > l.busyRunnableCount {
		l.busyTime = time.Now()
	}
	minLimit := float64(l.maxAbandonedCount) / acceptWindow.Seconds()
	switch isCongested = isCongested && time.Since(l.busyTime) < busyLifetime; {
	case l.acceptsPerSecond > 0 && isCongested && time.Since(l.limitStartTime) < maxFallDuration:
		l.acceptsPerSecond = max(l.acceptsPerSecond/2, minLimit)
	case l.acceptsPerSecond > 0:
		if l.acceptsPerSecond *= acceptLimitGrowth; l.acceptsPerSecond > acceptLimitRange*minLimit {
			l.acceptsPerSecond = 0
		}
	case !isCongested || l.isVolumeServer() && !l.isBlockedLocked():
		l.congestedWindowCount = max(0, l.congestedWindowCount-1)
	case l.congestedWindowCount < toleratedWindowCount:
		l.congestedWindowCount++
	case l.hasOnlyLocalCallers:
		l.refusingWindowCount.Store(refusalWindowCount)
	default:
		l.acceptsPerSecond, l.congestedWindowCount, l.limitStartTime = acceptLimitRange*minLimit/4, 0, time.Now()
	}
}
