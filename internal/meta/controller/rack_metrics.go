package controller

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

var (
	rackServersDescription = prometheus.NewDesc("smalti_cluster_rack_servers",
		"Volume servers of a rack, by state: maintenance, unreachable, isolated or ready.", []string{"zone", "rack", "state"}, nil)
	rackCapacityDescription = prometheus.NewDesc("smalti_cluster_rack_capacity_bytes",
		"Capacity of a rack's disks that are neither missing nor draining.", []string{"zone", "rack"}, nil)
	rackFreeDescription = prometheus.NewDesc("smalti_cluster_rack_free_bytes",
		"Free space of a rack's disks that are neither missing nor draining, as last reported.", []string{"zone", "rack"}, nil)
)

func collectRacks(racks []protocol.RackSummary, output chan<- prometheus.Metric) {
	for _, rack := range racks {
		for state, serverCount := range map[string]int{
			"maintenance": rack.MaintenanceCount, "unreachable": rack.UnreachableCount, "isolated": rack.IsolatedCount, "ready": rack.ReadyCount,
		} {
			output <- prometheus.MustNewConstMetric(rackServersDescription, prometheus.GaugeValue, float64(serverCount), rack.Zone, rack.Rack, state)
		}
		output <- prometheus.MustNewConstMetric(rackCapacityDescription, prometheus.GaugeValue, float64(rack.CapacityBytes), rack.Zone, rack.Rack)
		output <- prometheus.MustNewConstMetric(rackFreeDescription, prometheus.GaugeValue, float64(rack.FreeBytes), rack.Zone, rack.Rack)
	}
}
