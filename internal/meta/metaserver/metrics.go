package metaserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	assigns, assignWaits, lookups prometheus.Counter
	commits, deletes, syncs       prometheus.Counter
	heartbeats, fullReports       prometheus.Counter
	commitSeconds                 prometheus.Histogram
}

func (s *Server) registerMetrics() {
	factory := promauto.With(s.environment.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "smalti_metadata_" + name + "_total", Help: help})
	}
	s.metrics = metrics{
		assigns:     newCounter("assigns", "File ids assigned."),
		assignWaits: newCounter("assign_waits", "Assigns that found no prefetched key and waited for a grant."),
		lookups:     newCounter("lookups", "Lookups of a volume or a file."),
		commits:     newCounter("commits", "Files in answered commit calls."),
		deletes:     newCounter("deletes", "Files in answered delete calls."),
		syncs:       newCounter("syncs", "Sync calls answered."),
		heartbeats:  newCounter("heartbeats", "Heartbeats committed through this node."),
		fullReports: newCounter("full_reports", "Heartbeat responses that asked for a full replica report."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "smalti_metadata_commit_duration_seconds", Help: "Duration of successful commit calls.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 13),
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_metadata_awaited_addresses", Help: "Former addresses of the volumes that refuse deletes until a server runs at one, or an operator confirms that they have stopped.",
	}, func() float64 { return float64(len(s.ListAwaitedAddresses())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_metadata_unsettled_volumes", Help: "Volumes whose replicas have changed, and none of whose former servers has confirmed that.",
	}, func() float64 { return float64(s.state.CountUnsettledVolumes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_metadata_prefetched_keys", Help: "Granted keys that this node can assign without an ordered command.",
	}, func() float64 { return float64(s.keys.Unconstrained.CountKeys()) })
}
