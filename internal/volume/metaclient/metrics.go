package metaclient

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	barriers, lookups, resets, heartbeatFailures prometheus.Counter
	commitSeconds                                prometheus.Histogram
}

func newMetrics(s *Session) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("smalti_volume_", s.config.Metrics))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	addGauge("commit_queue_length", "Files that wait for a commit call to start.", s.commits.getQueueLength)
	addGauge("delete_queue_length", "Files that wait for a delete call to start.", s.deletes.getQueueLength)
	addGauge("lookup_queue_length", "Files that wait for a lookup call to start.", s.lookups.getQueueLength)
	return &metrics{
		barriers:          newCounter("sync_calls_total", "Sync calls, each of which releases the reads that waited for it."),
		lookups:           newCounter("file_lookups_total", "Files that were looked up at the metadata nodes."),
		resets:            newCounter("feed_resets_total", "Times that the server fell too far behind the log, and reloaded its volumes."),
		heartbeatFailures: newCounter("heartbeat_failures_total", "Heartbeats that no metadata node accepted."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_call_seconds", Help: "Latency of the calls that commit a batch of files.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 13),
		}),
	}
}
