package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are shared by the disks of a server.
type Metrics struct {
	syncSeconds    prometheus.Histogram
	appendedFiles  prometheus.Counter
	writtenBytes   prometheus.Counter
	journaledBytes prometheus.Counter
	journalFaults  prometheus.Counter
	queuedBytes    prometheus.Gauge
	corruptReads   prometheus.Counter
	rebuiltIndexes prometheus.Counter
}

// NewMetrics registers the storage metrics with registerer, unless it is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return &Metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "smalti_storage_sync_seconds",
			Help:    "Duration of fdatasync calls.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
		}),
		appendedFiles:  newCounter("smalti_storage_appended_files_total", "Files made durable by uploads, repair and compaction."),
		writtenBytes:   newCounter("smalti_storage_written_bytes_total", "Bytes appended to segment files."),
		journaledBytes: newCounter("smalti_storage_journaled_bytes_total", "Bytes written to the journals of disks, in addition."),
		journalFaults:  newCounter("smalti_storage_journal_faults_total", "Failures and stalls of the external journal, after which a disk synced its own files."),
		queuedBytes:    newGauge("smalti_storage_queued_bytes", "Bytes of appends that wait for their fdatasync."),
		corruptReads:   newCounter("smalti_storage_corrupt_reads_total", "Reads that found a corrupt copy."),
		rebuiltIndexes: newCounter("smalti_storage_rebuilt_indexes_total", "Damaged indexes that were rebuilt from the log."),
	}
}
