package volumeserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
)

func registerMemoryMetrics(registerer prometheus.Registerer, uploadBuffers, readBuffers *bufferpool.Budget, readCache *readcache.Cache) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_volume_request_memory_bytes", Help: "Memory of the requests in progress, which the memory limit bounds.",
	}, func() float64 { return float64(uploadBuffers.GetUsedBytes() + readBuffers.GetUsedBytes()) })
	for operation, buffers := range map[string]*bufferpool.Budget{"upload": uploadBuffers, "read": readBuffers} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "smalti_volume_request_memory_ratio", ConstLabels: prometheus.Labels{"operation": operation},
			Help: "Used fraction of the operation's part of the memory limit. From 0.85, large transfers are refused.",
		}, buffers.GetUsedFraction)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_volume_read_cache_bytes", Help: "Memory of the copies of popular content.",
	}, func() float64 { return float64(readCache.GetUsedBytes()) })
}
