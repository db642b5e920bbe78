package controller

import (
	"errors"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

type metrics struct {
	roundDuration prometheus.Histogram
	changes       *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, c *Controller) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_controller_queued_volumes", Help: "Volumes that wait to be planned.",
	}, func() float64 { return float64(c.queue.getLength()) })
	registerer.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		collectStatus(c.GetClusterStatus(), output)
	}))
	return &metrics{
		roundDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "smalti_controller_planning_seconds", Help: "Time to plan one round, without its proposals.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 8),
		}),
		changes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "smalti_controller_volume_changes_total", Help: "Volume changes that this node proposed, by action and result.",
		}, []string{"action", "result"}),
	}
}

func (m *metrics) countChanges(action string, err error, count int) {
	result := "rejected"
	switch {
	case err == nil:
		result = "applied"
	case errors.Is(err, metadata.ErrConflict), errors.Is(err, metadata.ErrVolumeDropped):
		result = "lost_race"
	}
	m.changes.WithLabelValues(strings.ToLower(action), result).Add(float64(count))
}

func collectStatus(status *protocol.ClusterStatus, output chan<- prometheus.Metric) {
	collectCollections(status.Collections, output)
	collectRacks(status.SummarizeRacks(), output)
	collectTolerances(status.Encoding, output)
	var unreachableCount, maintenanceCount, missingDiskCount, stuckDrainCount, capacityBytes, freeBytes uint64
	for _, server := range status.Servers {
		if server.MaintenanceEndUnix != 0 {
			maintenanceCount++
		} else if !server.Reachable {
			unreachableCount++
		}
		if server.Drain.GetStuckReason() != "" {
			stuckDrainCount++
		}
		for _, disk := range server.Disks {
			if disk.Missing && !disk.IsEmpty() {
				missingDiskCount++
			} else if !disk.Missing && server.Reachable && !disk.Draining && !server.Draining {
				capacityBytes += disk.CapacityBytes
				freeBytes += disk.FreeBytes
			}
		}
	}
	for _, gauge := range []struct {
		name, help string
		value      uint64
	}{
		{"servers", "Registered volume servers.", uint64(len(status.Servers))},
		{"unreachable_servers", "Volume servers without a recent heartbeat, outside maintenance.", unreachableCount},
		{"maintenance_servers", "Volume servers in maintenance.", maintenanceCount},
		{"missing_disks", "Failed or wiped disks whose replicas have not been replaced yet.", missingDiskCount},
		{"capacity_bytes", "Capacity of the available disks that are not draining.", capacityBytes},
		{"free_bytes", "Free space of the available disks that are not draining.", freeBytes},
		{"stored_bytes", "Size of the replicas and shards, as last reported.", status.StoredBytes},
		{"garbage_bytes", "Bytes that compaction of the available replicas would free.", status.GarbageBytes},
		{"live_files", "Files that are saved and not deleted.", status.LiveFileCount},
		{"missing_copies", "Copies of live files that available replicas lack.", status.MissingCopyCount},
		{"writable_volumes", "Volumes that get assigns.", status.WritableVolumeCount},
		{"draining_volumes", "Volumes that wait for their assigned ids to expire.", status.DrainingVolumeCount},
		{"sealed_volumes", "Volumes that refuse commits.", status.SealedVolumeCount},
		{"unavailable_replicas", "Replicas on unreachable servers and missing disks.", status.UnavailableReplicaCount},
		{"degraded_volumes", "Volumes without three available, up-to-date replicas.", status.DegradedVolumeCount},
		{"two_copy_volumes", "Volumes with live files and two complete, available replicas.", status.Redundancy.TwoCopyVolumeCount},
		{"one_copy_volumes", "Volumes with live files and one complete, available replica.", status.Redundancy.OneCopyVolumeCount},
		{"no_copy_volumes", "Volumes with live files and no complete, available replica.", status.Redundancy.NoCopyVolumeCount},
		{"maintenance_volumes", "Volumes with two verified copies, whose third is on a server in maintenance.", status.Redundancy.MaintenanceVolumeCount},
		{"shared_domain_volumes", "Volumes with three verified copies, two of them in one failure domain.", status.Redundancy.SharedDomainVolumeCount},
		{"missing_shard_volumes", "Encoded volumes that lack a shard, but survive two more failures.", status.Redundancy.MissingShardVolumeCount},
		{"encoded_volumes", "Volumes with an active stripe.", status.Encoding.EncodedVolumeCount},
		{"converting_volumes", "Encoded volumes that also have a full replica.", status.Encoding.ConvertingVolumeCount},
		{"encodings", "Volumes that are being encoded or verified.", status.Encoding.PendingVolumeCount},
		{"failing_encodings", "Volumes whose last attempts at an encoding have all failed.", status.Encoding.FailingVolumeCount},
		{"shard_bytes", "Size of the shards of the active stripes.", status.Encoding.ShardBytes},
		{"unavailable_shards", "Shards that are missing, corrupt or unreachable.", status.Encoding.UnavailableShardCount},
		{"unerased_delete_age_seconds", "Upper bound of the age of the oldest delete whose bytes a disk may still have.", uint64(status.Reclaim.GetOldestAgeMilliseconds()+999) / 1000},
		{"reclaim_deadline_seconds", "The setting reclaim-deadline, or 0 before the finalize.", uint64(status.Reclaim.GetDeadlineMilliseconds()) / 1000},
		{"reclaim_overdue_disks", "Disks that may have bytes of files that were deleted longer ago than the deadline.", uint64(status.Reclaim.GetOverdueDiskCount())},
		{"reclaim_absent_disks", "Disks that erase nothing, because they are failed, missing or unreachable.", uint64(status.Reclaim.GetAbsentDiskCount())},
		{"reclaim_unknown_disks", "Disks on which the age of the oldest unerased delete is unknown.", uint64(status.Reclaim.GetUnknownDiskCount())},
		{"reclaim_removed_disks", "Disks that have left the cluster, and whose wipe is not confirmed.", uint64(len(status.Reclaim.GetRemovedDisks()))},
		{"retired_replicas", "Replicas that are retired or out of service, and still on a disk.", uint64(status.Reclaim.GetClosedReplicaCount())},
		{"stuck_drains", "Draining servers none of whose replicas can move.", stuckDrainCount},
		{"moves", "Replicas that are being moved or replaced.", uint64(status.MoveCount)},
		{"compactions", "Replicas that hold a compaction grant.", uint64(status.CompactionCount)},
	} {
		description := prometheus.NewDesc("smalti_cluster_"+gauge.name, gauge.help, nil, nil)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(gauge.value))
	}
}

func collectTolerances(encoding *protocol.EncodingStatus, output chan<- prometheus.Metric) {
	description := prometheus.NewDesc("smalti_cluster_volumes_by_tolerance", "Volumes with live files, by the further disk failures that their content survives.", []string{"failures"}, nil)
	counts := encoding.VolumeCountsByTolerance
	for failureCount := range max(len(counts), replicaset.VoterCount) {
		volumeCount := uint64(0)
		if failureCount < len(counts) {
			volumeCount = counts[failureCount]
		}
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(volumeCount), strconv.Itoa(failureCount))
	}
}
