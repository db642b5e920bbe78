package volumeserver

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/readcache"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

type metrics struct {
	uploads, reads, deletes operationMetrics
}

type operationMetrics struct {
	seconds  prometheus.Observer
	bytes    prometheus.Counter
	failures *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, buffers *bufferpool.Pool, readCache *readcache.Cache) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_volume_request_memory_bytes", Help: "Memory of the requests in progress, which the memory limit bounds.",
	}, func() float64 { return float64(buffers.GetUsedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_volume_read_cache_bytes", Help: "Memory of the copies of popular content.",
	}, func() float64 { return float64(readCache.GetUsedBytes()) })
	seconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "smalti_volume_request_seconds", Help: "Duration of successful requests, over HTTP and RPC.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	}, []string{"operation"})
	bytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "smalti_volume_request_bytes_total", Help: "Content that successful requests uploaded, read or deleted.",
	}, []string{"operation"})
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "smalti_volume_request_failures_total", Help: "Requests that got an error or a redirect (421), by HTTP status.",
	}, []string{"operation", "status"})
	bind := func(operation string) operationMetrics {
		return operationMetrics{
			seconds: seconds.WithLabelValues(operation), bytes: bytes.WithLabelValues(operation),
			failures: failures.MustCurryWith(prometheus.Labels{"operation": operation}),
		}
	}
	return &metrics{uploads: bind("upload"), reads: bind("read"), deletes: bind("delete")}
}

func (m *operationMetrics) observe(startTime time.Time, byteCount int64, err error) {
	if err != nil {
		m.failures.WithLabelValues(strconv.Itoa(rpc.CodeOf(err).HTTPStatus())).Inc()
		return
	}
	m.seconds.Observe(time.Since(startTime).Seconds())
	m.bytes.Add(float64(byteCount))
}
