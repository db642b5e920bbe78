package maintenance

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	missingFiles       prometheus.Gauge
	repairFailures     prometheus.Counter
	scrubbedBytes      prometheus.Counter
	scrubErrors        prometheus.Counter
	scrubFailures      prometheus.Counter
	scrubPasses        prometheus.Counter
	compactions        prometheus.Counter
	compactedBytes     prometheus.Counter
	compactionFailures prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		missingFiles: factory.NewGauge(prometheus.GaugeOpts{
			Name: "smalti_maintenance_missing_files",
			Help: "Saved files that this server should have an intact copy of, and does not.",
		}),
		repairFailures:     newCounter("smalti_maintenance_repair_failures_total", "Attempts to reconcile a replica that failed and will be repeated."),
		scrubbedBytes:      newCounter("smalti_maintenance_scrubbed_bytes_total", "Bytes that the scrub has read from the disks."),
		scrubErrors:        newCounter("smalti_maintenance_scrub_errors_total", "Corrupt copies found by the scrub."),
		scrubFailures:      newCounter("smalti_maintenance_scrub_failures_total", "Scrubs of a replica that ended early after an error."),
		scrubPasses:        newCounter("smalti_maintenance_scrub_passes_total", "Completed scrubs of a whole disk."),
		compactions:        newCounter("smalti_maintenance_compactions_total", "Completed compactions."),
		compactedBytes:     newCounter("smalti_maintenance_compacted_bytes_total", "Bytes of live files that compaction has copied."),
		compactionFailures: newCounter("smalti_maintenance_compaction_failures_total", "Compactions that were given up after an error."),
	}
}
