// Package admission decides what a node works on when it cannot do everything. In order of priority:
//
//  1. Calls of peers, health checks and metrics, which never wait behind the rest.
//  2. Requests on open connections, of which a bounded number is in progress (requests.go).
//  3. TLS handshakes, within a share of the CPU (handshakes.go).
//
// Without the last limit, a delay makes clients open connections, whose handshakes cost twelve times
// as much as a request and cause more delay. The cheapest point at which to refuse an upload is its
// assign, so volume servers report their queueing delay (uploads.go), and the metadata nodes pace
// assigns by it (assigns.go). Package bufferpool bounds the memory of content.
//
// Excess work first waits (queue.go), and is refused with rpc.Overloaded only if the overload lasts.
// If clients time out instead, and reconnect, the rate of accepts is limited (accepts.go).
// journal/admission.md has the measurements.
package admission

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// reserveConnectionCount connections beyond the limit are accepted, for critical requests only.
	// As many again are left for the origins other than OriginCaller, and as many may discard the rest of a refused body.
	reserveConnectionCount = 1024
	// minIdleTimeout applies at the limit of connections.
	minIdleTimeout = 2 * time.Second
)

// Config has the limits of a node.
type Config struct {
	MaxConnections int
	// MaxReserveCount, unless 0, lowers reserveConnectionCount.
	MaxReserveCount int
	// ThreadCount is the number of threads that run Go code.
	ThreadCount int
	// HasOnlyLocalCallers replaces the limit on accepts with refusals. Such callers need no handshake and have no other node, so a dropped SYN only stalls them.
	HasOnlyLocalCallers bool
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Controller admits the connections and the HTTP requests of one node. It is safe for concurrent use.
type Controller struct {
	maxConnectionCount    int64
	reserveCount          int64
	connectionCount       atomic.Int64
	drainingCount         atomic.Int64
	errTooManyConnections error
	refusedConnections    prometheus.Counter

	accepts    *acceptLimiter
	requests   *requestLimiter
	handshakes *handshakeLimiter
	uploads    atomic.Pointer[UploadLimiter]     // Only a volume server has one.
	readMemory atomic.Pointer[bufferpool.Budget] // A metadata node has none.
	// acceptDelay is the time.Duration for which the first data of the latest connection waited in the kernel.
	acceptDelay atomic.Int64
}

// NewController returns a controller, and registers its metrics.
func NewController(config Config) *Controller {
	factory := promauto.With(config.Metrics)
	c := &Controller{
		maxConnectionCount:    int64(config.MaxConnections),
		reserveCount:          int64(min(cmp.Or(config.MaxReserveCount, reserveConnectionCount), reserveConnectionCount)),
		errTooManyConnections: rpc.Errorf(rpc.Overloaded, "overloaded: the node has reached --max-connections of %d", config.MaxConnections),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "smalti_connections_refused_total", Help: "Connections closed because of --max-connections.",
		}),
		accepts: newAcceptLimiter(config), requests: newRequestLimiter(config), handshakes: newHandshakeLimiter(config),
	}
	c.accepts.isVolumeServer = func() bool { return c.uploads.Load() != nil }
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "smalti_connections", Help: "Open incoming connections."},
		func() float64 { return float64(c.connectionCount.Load() + c.drainingCount.Load()) })
	return c
}

// Accept returns the connection through which socket must be used, below TLS if isTLS. It closes
// socket and returns nil if too many are open.
func (c *Controller) Accept(socket Socket, isTLS bool, origin Origin) *Conn {
	conn := &Conn{Socket: socket, controller: c, isTLS: isTLS, origin: origin}
	if uploads := c.uploads.Load(); uploads != nil {
		uploads.advanceWindow()
	}
	count := c.connectionCount.Add(1)
	conn.counter.Store(&c.connectionCount)
	if excess := count - c.maxConnectionCount; excess > 2*c.reserveCount || excess > c.reserveCount && origin == OriginCaller {
		c.refusedConnections.Inc()
		conn.reset()
		return nil
	}
	conn.isReserve = count > c.maxConnectionCount
	return conn
}

// LimitIdleTimeout shortens timeout once half of the connections are open, so that idle ones make room.
func (c *Controller) LimitIdleTimeout(timeout time.Duration) time.Duration {
	freeCount := c.maxConnectionCount - c.connectionCount.Load()
	return min(timeout, max(minIdleTimeout, 2*timeout/time.Duration(c.maxConnectionCount)*time.Duration(freeCount)))
}

// WatchReadMemory makes IsLowOnResources consider the budget of downloads.
func (c *Controller) WatchReadMemory(budget *bufferpool.Budget) { c.readMemory.Store(budget) }

// IsLowOnConnections reports whether over half of Config.MaxConnections are open.
func (c *Controller) IsLowOnConnections() bool {
	return 2*c.connectionCount.Load() > c.maxConnectionCount
}

// IsLowOnResources reports whether stalled downloads may soon cause the refusal of other requests.
func (c *Controller) IsLowOnResources() bool {
	const lowMemoryShare = 70 // Optional buffers alone reach ShareOptional, and refusals begin at ShareStream.
	budget := c.readMemory.Load()
	return c.IsLowOnConnections() || budget != nil && !budget.HasRoom(lowMemoryShare)
}

// takeArrivalDelay returns how long a request now waits before its handler starts. Handshakes
// delay no request on an open connection, so they count only by the share of attempts that they make late.
func (c *Controller) takeArrivalDelay(requestCount int32) time.Duration {
	lateCount := c.handshakes.lateCount.Swap(0)
	handshakeDelay := timeouts.Promised * time.Duration(lateCount) / time.Duration(lateCount+max(requestCount, minQueuedUploadCount))
	return handshakeDelay + c.requests.queue.getDelay() + time.Duration(c.acceptDelay.Swap(0))
}

// newRefusalCounter registers the counter of a stage: handshake, request, assign or upload.
func newRefusalCounter(metrics prometheus.Registerer, stage string) prometheus.Counter {
	return promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "smalti_admission_refused_total", Help: "Work that was refused in an overload, or whose client left while it waited.",
		ConstLabels: prometheus.Labels{"stage": stage},
	})
}

// initialize registers the metrics of the queue of a stage.
func (q *queue) initialize(r resource, metrics prometheus.Registerer, stage string, waitingCount *atomic.Int32) {
	q.resource, q.refusals = r, newRefusalCounter(metrics, stage)
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_admission_waiting", Help: "Work that waits to be admitted.", ConstLabels: prometheus.Labels{"stage": stage},
	}, func() float64 { return float64(waitingCount.Load()) })
}
