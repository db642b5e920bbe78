package admission

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// The limit is the recent rate of assigns, times a factor that is 1 at targetDelay and halves with each
// halvingDelay beyond it. Admitting a share of the requests instead oscillates: a delay is known only
// one latency later, and the effect of a share grows with the load.
const (
	// congestionDelay starts the limit. Much later, the callers' new connections take the CPU that would end the queue.
	congestionDelay = 80 * time.Millisecond
	targetDelay     = 60 * time.Millisecond
	halvingDelay    = 120 * time.Millisecond
	minFactor       = 0.25
	// The recent rate falls no faster than at minCountedFactor, so it is still near the capacity when a long queue has drained.
	minCountedFactor = 0.8
	rateTimeConstant = 500 * time.Millisecond
	// minAssignsPerSecond keeps uploads, and so reports, coming.
	minAssignsPerSecond = 100
	// minUploadShare of the cluster's uploads is left to HTTP callers while Go clients, which limit themselves, keep it saturated.
	minUploadShare      = 0.3
	assignBurstDuration = 20 * time.Millisecond
	// assignTimeout is below the timeouts of most clients, which would close the connection.
	assignTimeout = 400 * time.Millisecond

	reportLifetime = 10 * delayWindow
	// limitLifetime is how long the limit stays after it last delayed an assign.
	limitLifetime      = time.Second
	loadUpdateInterval = 10 * time.Millisecond
)

var errClusterCongested = rpc.Errorf(rpc.Overloaded, "overloaded: uploads are queued at most volume servers")

// AssignConfig has the dependencies of an AssignLimiter.
type AssignConfig struct {
	// ListCoordinators returns the addresses of the volume servers to which assigns send uploads.
	ListCoordinators func() []string
	// GetUploadRate returns the files that the cluster saves per second, divided by the number of metadata nodes.
	GetUploadRate func() float64
	Metrics       prometheus.Registerer
}

// AssignLimiter paces the HTTP assigns of a metadata node, from when most of the servers that get
// them report a queue until the callers ask for less than the limit. It is safe for concurrent use.
type AssignLimiter struct {
	config AssignConfig
	// The queue's mutex also guards the other fields.
	queue   queue
	bucket  tokenBucket
	reports map[string]delayReport // By address.

	assignsPerSecond float64
	assignTime       time.Time
	limitedTime      time.Time

	reportTime, loadTime time.Time
	factor, minRate      float64
	isCongested          bool
}

type delayReport struct {
	time  time.Time
	delay time.Duration
}

// NewAssignLimiter returns a limiter, and registers its metrics.
func NewAssignLimiter(config AssignConfig) *AssignLimiter {
	l := &AssignLimiter{config: config, reports: make(map[string]delayReport)}
	l.queue.initialize(l, config.Metrics, "assign")
	return l
}

// RecordDelay records the queueing delay that the volume server at address has reported.
func (l *AssignLimiter) RecordDelay(address string, delay time.Duration) {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	l.reportTime = time.Now()
	l.reports[address] = delayReport{l.reportTime, delay}
}

type connKey struct{}

// NewContext returns the context for the requests of the connection.
func (c *Conn) NewContext(parent context.Context) context.Context {
	return context.WithValue(parent, connKey{}, c)
}

// Admit waits until an assign may proceed, or fails with rpc.Overloaded. It limits only a ctx from Conn.NewContext.
func (l *AssignLimiter) Admit(ctx context.Context) error {
	if conn, found := ctx.Value(connKey{}).(*Conn); found && !l.queue.wait(conn, priorityDefault) {
		return errClusterCongested
	}
	return nil
}

func (l *AssignLimiter) acquire(now time.Time) time.Duration {
	if now.Sub(l.loadTime) >= loadUpdateInterval {
		l.updateLoad(now)
	}
	recentRate := l.assignsPerSecond * math.Exp(-now.Sub(l.assignTime).Seconds()/rateTimeConstant.Seconds())
	weight := 1.0
	if l.isCongested || now.Sub(l.limitedTime) < limitLifetime {
		if delay := l.bucket.take(now, max(recentRate*l.factor, l.minRate), assignBurstDuration); delay > 0 {
			l.limitedTime = now
			return delay
		}
		if recentRate*l.factor > l.minRate {
			weight = max(minCountedFactor/l.factor, 1)
		}
	}
	l.assignsPerSecond, l.assignTime = recentRate+weight/rateTimeConstant.Seconds(), now
	return 0
}

func (l *AssignLimiter) updateLoad(now time.Time) {
	delay := l.getMedianDelay(now)
	l.loadTime, l.isCongested = now, delay > congestionDelay
	l.factor = max(math.Exp2(float64(targetDelay-delay)/float64(halvingDelay)), minFactor)
	l.minRate = max(minAssignsPerSecond, minUploadShare*l.config.GetUploadRate())
}

// getMedianDelay returns the delay that more than half of the coordinators have reached, so that
// one slow server limits nothing.
func (l *AssignLimiter) getMedianDelay(now time.Time) time.Duration {
	if now.Sub(l.reportTime) >= reportLifetime {
		clear(l.reports)
		return 0
	}
	addresses := l.config.ListCoordinators()
	if len(addresses) == 0 {
		return 0
	}
	delays := make([]time.Duration, len(addresses))
	for index, address := range addresses {
		if report := l.reports[address]; now.Sub(report.time) < reportLifetime {
			delays[index] = report.delay
		}
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

func (l *AssignLimiter) getTimeout(priority) time.Duration { return assignTimeout }

func (l *AssignLimiter) acquireOverdue(time.Duration) bool { return false }
