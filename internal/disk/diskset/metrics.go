package diskset

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func newDescriptor(name, help string, extraLabels ...string) *prometheus.Desc {
	return prometheus.NewDesc("smalti_disk_"+name, help, append([]string{"path"}, extraLabels...), nil)
}

var (
	healthDescriptor       = newDescriptor("health", "0 if the disk is healthy, 1 if it is slow, 2 if it has failed.", "disk")
	errorsDescriptor       = newDescriptor("errors_total", "File system calls that failed.", "class")
	stallDescriptor        = newDescriptor("stall_seconds", "Age of the oldest file system call in flight.")
	slownessDescriptor     = newDescriptor("slowness", "Time that the latest calls took, divided by what a 7,200 rpm disk needs; at least 1.")
	callsDescriptor        = newDescriptor("calls_in_flight", "File system calls in flight, each of which may hold a thread.")
	busyDescriptor         = newDescriptor("busy_seconds_total", "Time with a file system call in flight.")
	refusedReadsDescriptor = newDescriptor("refused_reads_total", "Reads that were refused because the disk's queue was full.")
	failedDisksDescriptor  = prometheus.NewDesc("smalti_storage_failed_disks", "Data directories that have no disk in service.", nil, nil)
)

// collector exports the state of each directory.
type collector struct{ set *Set }

func (c collector) Describe(descriptors chan<- *prometheus.Desc) {
	for _, descriptor := range []*prometheus.Desc{
		healthDescriptor, errorsDescriptor, stallDescriptor, slownessDescriptor,
		callsDescriptor, busyDescriptor, refusedReadsDescriptor, failedDisksDescriptor,
	} {
		descriptors <- descriptor
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	failedCount := 0
	for _, d := range c.set.directories {
		c.set.mutex.Lock()
		status, guard := d.describeLocked(), d.guard
		c.set.mutex.Unlock()
		add := func(descriptor *prometheus.Desc, kind prometheus.ValueType, value float64, extraLabels ...string) {
			metrics <- prometheus.MustNewConstMetric(descriptor, kind, value, append([]string{d.path}, extraLabels...)...)
		}
		add(healthDescriptor, prometheus.GaugeValue, float64(status.Health), fmt.Sprintf("%016x", status.Disk))
		if status.Health == protocol.DiskHealth_DISK_HEALTH_FAILED {
			failedCount++
		}
		if guard == nil {
			continue
		}
		stats := guard.GetStats()
		add(stallDescriptor, prometheus.GaugeValue, stats.StallTime.Seconds())
		add(slownessDescriptor, prometheus.GaugeValue, stats.Slowness)
		add(callsDescriptor, prometheus.GaugeValue, float64(stats.CallsInFlight))
		add(busyDescriptor, prometheus.CounterValue, stats.BusyTime.Seconds())
		add(refusedReadsDescriptor, prometheus.CounterValue, float64(stats.RefusedReadCount))
		for class := vfs.ClassHarmless + 1; class < vfs.ErrorClassCount; class++ {
			add(errorsDescriptor, prometheus.CounterValue, float64(stats.ErrorCounts[class]), class.String())
		}
	}
	metrics <- prometheus.MustNewConstMetric(failedDisksDescriptor, prometheus.GaugeValue, float64(failedCount))
}
