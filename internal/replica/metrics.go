package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	barriers, lookups, resets, heartbeatFailures prometheus.Counter
	remoteReads, corruptReads                    prometheus.Counter
	repairedFiles, repairedBytes                 prometheus.Counter
	commitSeconds                                prometheus.Histogram
}

func newMetrics(m *Manager) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("smalti_volume_", m.config.Metrics))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	addGauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	addGauge("replicas", "Replicas on this server.", func() float64 { return float64(len(m.ListReplicas())) })
	addGauge("commit_queue_length", "Files that wait for a commit call to start.", m.commits.getQueueLength)
	addGauge("delete_queue_length", "Files that wait for a delete call to start.", m.deletes.getQueueLength)
	addGauge("lookup_queue_length", "Files that wait for a lookup call to start.", m.lookups.getQueueLength)
	return &metrics{
		barriers:          newCounter("sync_calls_total", "Sync calls, each of which releases the reads that waited for it."),
		lookups:           newCounter("file_lookups_total", "Files that were looked up at the metadata nodes."),
		resets:            newCounter("feed_resets_total", "Times that the server fell too far behind the log, and reloaded its volumes."),
		heartbeatFailures: newCounter("heartbeat_failures_total", "Heartbeats that no metadata node accepted."),
		remoteReads:       newCounter("remote_reads_total", "Reads that were served from another replica's copy."),
		corruptReads:      newCounter("corrupt_reads_total", "Reads that found the local copy corrupt."),
		repairedFiles:     newCounter("fetched_files_total", "Files that were copied from other replicas."),
		repairedBytes:     newCounter("fetched_bytes_total", "Bytes that were copied from other replicas."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_call_seconds", Help: "Latency of the calls that commit a batch of files.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 13),
		}),
	}
}
