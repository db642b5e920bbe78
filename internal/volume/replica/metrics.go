package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	remoteReads, hedgedReads, corruptReads                       prometheus.Counter
	repairedFiles, repairedBytes, displacedFiles, abandonedFiles prometheus.Counter
}

func newMetrics(m *Manager) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("smalti_volume_", m.config.Metrics))
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "replicas", Help: "Replicas on this server."},
		func() float64 { return float64(len(m.ListReplicas())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "uncompared_files", Help: "Copies from before cluster version 3 that need a second holder to be served."},
		func() float64 { return float64(m.countUncomparedCopies()) })
	return &metrics{
		remoteReads:    newCounter("remote_reads_total", "Reads that were served from another replica's copy."),
		hedgedReads:    newCounter("hedged_reads_total", "Reads that were also sent to another replica, because the local disk was slow."),
		corruptReads:   newCounter("corrupt_reads_total", "Reads that found the local copy corrupt."),
		repairedFiles:  newCounter("fetched_files_total", "Files that were copied from other replicas."),
		repairedBytes:  newCounter("fetched_bytes_total", "Bytes that were copied from other replicas."),
		displacedFiles: newCounter("displaced_files_total", "Copies that were replaced because they differed from the committed content."),
		abandonedFiles: newCounter("abandoned_files_total", "Copies that were discarded after the seal, because their upload provably got no 201."),
	}
}
