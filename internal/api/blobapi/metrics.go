package blobapi

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Metrics counts the requests for files.
type Metrics struct {
	Uploads, Reads, Deletes OperationMetrics
	// AddOperation returns the metrics of one more operation.
	AddOperation func(name string) OperationMetrics
}

// OperationMetrics counts the requests of one operation.
type OperationMetrics struct {
	seconds  prometheus.Observer
	bytes    prometheus.Counter
	failures *prometheus.CounterVec
}

// NewMetrics registers the metrics smalti_<role>_request_*.
func NewMetrics(registerer prometheus.Registerer, role string) *Metrics {
	factory, prefix := promauto.With(registerer), "smalti_"+role
	seconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "_request_seconds", Help: "Duration of successful requests.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
	}, []string{"operation"})
	bytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "_request_bytes_total", Help: "Content that successful requests uploaded, read or deleted.",
	}, []string{"operation"})
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "_request_failures_total", Help: "Requests that got an error or a redirect (421), by HTTP status.",
	}, []string{"operation", "status"})
	bind := func(operation string) OperationMetrics {
		return OperationMetrics{
			seconds: seconds.WithLabelValues(operation), bytes: bytes.WithLabelValues(operation),
			failures: failures.MustCurryWith(prometheus.Labels{"operation": operation}),
		}
	}
	return &Metrics{Uploads: bind("upload"), Reads: bind("read"), Deletes: bind("delete"), AddOperation: bind}
}

// Observe counts a request that has ended.
func (m *OperationMetrics) Observe(startTime time.Time, byteCount int64, err error) {
	if err != nil {
		m.failures.WithLabelValues(strconv.Itoa(rpc.CodeOf(err).HTTPStatus())).Inc()
		return
	}
	m.seconds.Observe(time.Since(startTime).Seconds())
	m.bytes.Add(float64(byteCount))
}
