package admission

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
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
	// minAssignsPerSecond is the lowest limit. Without uploads, no server would report its delay.
	minAssignsPerSecond = 100
	// minUploadShare of the cluster's uploads is left to HTTP callers while Go clients, which limit themselves, keep it saturated.
	minUploadShare      = 0.3
	assignBurstDuration = 20 * time.Millisecond

	// A report counts for reportLifetime plus its delay, because a server reports only when uploads end.
	reportLifetime = 10 * delayWindow
	// limitLifetime is how long the limit stays after it last delayed an assign.
	limitLifetime      = time.Second
	loadUpdateInterval = 10 * time.Millisecond
)

var errClusterCongested = rpc.Errorf(rpc.Overloaded, "overloaded: uploads are queued at the volume servers")

// AssignConfig has the dependencies of an AssignLimiter.
type AssignConfig struct {
	// ListCoordinators returns the addresses of the volume servers to which assigns send uploads.
	ListCoordinators func() []string
	// GetUploadRate returns the files that the cluster saves per second, divided by the number of metadata nodes.
	GetUploadRate func() float64
	Metrics       prometheus.Registerer
}

// AssignLimiter paces the HTTP assigns of a metadata node, from when over a third of the servers that get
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

	loadTime        time.Time
	factor, minRate float64
	isCongested     bool
}

type delayReport struct {
	delay     time.Duration
	expiresAt time.Time
}

// NewAssignLimiter returns a limiter, and registers its metrics.
func NewAssignLimiter(config AssignConfig) *AssignLimiter {
	l := &AssignLimiter{config: config, reports: make(map[string]delayReport)}
	l.queue.initialize(l, config.Metrics, "assign", &l.queue.length)
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_admission_upload_delay_seconds", Help: "Queueing delay of small uploads that over a third of their coordinators have reached.",
	}, func() float64 {
		l.queue.mutex.Lock()
		defer l.queue.mutex.Unlock()
		return l.getClusterDelay(time.Now()).Seconds()
	})
	return l
}

// RecordDelay records the queueing delay that the volume server at address has reported.
func (l *AssignLimiter) RecordDelay(address string, delay time.Duration) {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	l.reports[address] = delayReport{delay, time.Now().Add(reportLifetime + delay)}
}

type connKey struct{}

// NewContext returns the context for the requests of the connection.
func (c *Conn) NewContext(parent context.Context) context.Context {
	return context.WithValue(parent, connKey{}, c)
}

// HasClientClosed is Conn.HasClientClosed for a ctx from Conn.NewContext, and false for any other.
func HasClientClosed(ctx context.Context) bool {
	conn, found := ctx.Value(connKey{}).(*Conn)
	return found && conn.HasClientClosed()
}

// Admit waits until an assign may proceed, or fails with rpc.Overloaded. It limits only a ctx from Conn.NewContext.
func (l *AssignLimiter) Admit(ctx context.Context) error {
	if conn, found := ctx.Value(connKey{}).(*Conn); found && !l.queue.wait(conn, PriorityDefault) {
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
	delay := l.getClusterDelay(now)
	l.loadTime, l.isCongested = now, delay > congestionDelay
	l.factor = max(math.Exp2(float64(targetDelay-delay)/float64(halvingDelay)), minFactor)
	l.minRate = max(minAssignsPerSecond, minUploadShare*l.config.GetUploadRate())
}

// getClusterDelay returns the delay that more than a third of the coordinators have reached, and at
// least two. One slow server limits nothing, because assigns avoid it.
func (l *AssignLimiter) getClusterDelay(now time.Time) time.Duration {
	maps.DeleteFunc(l.reports, func(_ string, report delayReport) bool { return !now.Before(report.expiresAt) })
	if len(l.reports) < 2 {
		return 0
	}
	addresses := l.config.ListCoordinators()
	slices.Sort(addresses)
	var delays []time.Duration
	for _, address := range slices.Compact(addresses) {
		delays = append(delays, l.reports[address].delay)
	}
	if len(delays) < 2 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)-1-max(1, len(delays)/3)]
}

func (l *AssignLimiter) getTimeout(bool) time.Duration { return requestTimeout }

func (l *AssignLimiter) acquireOverdue(time.Duration) bool { return false }
