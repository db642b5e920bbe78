package shards

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readBytes, writtenBytes, scrubbedBytes                      prometheus.Counter
	corruptShards, rebuiltShards, rebuildFailures, erasedShards prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	addGauge := func(name, help string, measure func(*disk) int) {
		promauto.With(s.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "smalti_volume_" + name, Help: help}, func() (total float64) {
			for _, d := range s.listDisks() {
				total += float64(measure(d))
			}
			return total
		})
	}
	addGauge("shards", "Shards on this server.", func(d *disk) int { return len(d.listShards()) })
	addGauge("missing_shards", "Shards that this server should have intact, and does not.", func(d *disk) int { return len(s.listMissingShards(d)) })
	return &metrics{
		readBytes:       s.config.NewCounter("shard_read_bytes_total", "Bytes of shards that were sent to volume servers."),
		writtenBytes:    s.config.NewCounter("shard_written_bytes_total", "Bytes of shards that encoders and rebuilds have written."),
		scrubbedBytes:   s.config.NewCounter("shard_scrubbed_bytes_total", "Bytes of shards that the scrub has verified."),
		corruptShards:   s.config.NewCounter("corrupt_shards_total", "Shards that a read or the scrub found corrupt."),
		rebuiltShards:   s.config.NewCounter("rebuilt_shards_total", "Shards that were copied or decoded to this server."),
		rebuildFailures: s.config.NewCounter("shard_rebuild_failures_total", "Rebuilds of a shard that failed and will be repeated."),
		erasedShards:    s.config.NewCounter("erased_shards_total", "Shards that were erased after their removal."),
	}
}
