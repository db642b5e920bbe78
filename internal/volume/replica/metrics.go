package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "smalti_volume_"

// NewCounter registers a counter of the volume server. name has no prefix.
func (c Config) NewCounter(name, help string) prometheus.Counter {
	return promauto.With(c.Metrics).NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

type metrics struct {
	quarantinedFiles prometheus.Counter
}

func newMetrics(m *Manager) *metrics {
	factory := promauto.With(m.config.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "replicas", Help: "Replicas on this server."},
		func() float64 { return float64(len(m.ListReplicas())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "uncompared_files", Help: "Copies from before cluster version 3 that need a second holder to be served."},
		func() float64 { return float64(m.countUncomparedCopies()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "unfenced_replicas", Help: "Replicas that refuse deletes until the outage-read-lease of their predecessors has expired."},
		func() float64 { return float64(m.countUnfencedReplicas()) })
	return &metrics{
		quarantinedFiles: m.config.NewCounter("displaced_files_total", "Copies that were replaced because they differed from the committed content."),
	}
}
