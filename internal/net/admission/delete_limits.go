package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// A volume server admits as many deletes at once as it ends in deleteWindow, and at least minVolumeDeleteLimit.
	// By Little's law, a purge then adds at most that latency to other requests, on any hardware.
	deleteWindow         = 100 * time.Millisecond
	minVolumeDeleteLimit = 128
	// A server that has just started has no measurement, and gets the backlog of its absence.
	initialVolumeDeleteLimit = 512
	// The limit falls by 1/deleteLimitDecayDivisor in a window in which deletes wait, so that it outlasts the backlog of a fault.
	// It stays if no delete succeeds in the window: an outage says nothing about the server's capacity.
	deleteLimitDecayDivisor = 12

	// GatewayDeleteLimit keeps half of minRequestLimit for other requests.
	GatewayDeleteLimit = minRequestLimit / 2
	// While a gateway's goroutines always wait for a thread, each other request in progress displaces
	// deletesPerRequest deletes, down to 1/minDeleteLimitDivisor of the limit.
	deletesPerRequest     = 4
	minDeleteLimitDivisor = 4
)

// NewVolumeDeleteLimiter returns the limiter of a volume server, and registers its metrics.
func (c *Controller) NewVolumeDeleteLimiter(metrics prometheus.Registerer) *DeleteLimiter {
	l := c.newDeleteLimiter(metrics)
	l.callQueue = &queue{resource: deleteCallResource{l}, refusals: l.queue.refusals, isAlwaysFIFO: true}
	limit, windowStart := int32(initialVolumeDeleteLimit), time.Now()
	l.getLimit = func(now time.Time) int32 {
		if elapsed := now.Sub(windowStart); elapsed >= deleteWindow {
			if l.hasSuccess.Swap(false) && l.queue.length.Load()+l.callQueue.length.Load() > 0 {
				limit -= limit / deleteLimitDecayDivisor
			}
			endedCount := int32(time.Duration(l.timelyCount.Swap(0)) * deleteWindow / elapsed)
			limit, windowStart = max(limit, endedCount, minVolumeDeleteLimit), now
		}
		return limit
	}
	return l
}

// NewGatewayDeleteLimiter returns the limiter of a gateway, and registers its metrics.
func (c *Controller) NewGatewayDeleteLimiter(maxLimit int32, metrics prometheus.Registerer) *DeleteLimiter {
	l := c.newDeleteLimiter(metrics)
	saturation := saturationMeter{threadCount: c.handshakes.saturation.threadCount, countRunnable: c.handshakes.saturation.countRunnable}
	l.getLimit = func(now time.Time) int32 {
		displacedCount := int32(deletesPerRequest * float64(c.requests.runningCount.Load()) * saturation.measure(now))
		return max(maxLimit-displacedCount, maxLimit/minDeleteLimitDivisor)
	}
	return l
}
