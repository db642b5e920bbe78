# Prometheus alert rules for Smalti. They expect the scrape jobs smalti-metadata and smalti-volume of one
# cluster, as in docs/monitoring.md. The runbook annotations are sections of docs/runbooks.md.
groups:
  - name: smalti-availability
    rules:
      - alert: SmaltiNoMajority
        expr: absent(smalti_log_has_quorum == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: No metadata node reaches a majority, runbook: Lost majority}
      - alert: SmaltiMetadataNodeDown
        expr: up{job="smalti-metadata"} == 0 or smalti_log_voting == 0 or smalti_log_has_quorum == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not vote", runbook: Replace a metadata node's disk}
      - alert: SmaltiNoSpareMetadataNode
        expr: count(smalti_log_voting == 1 and smalti_log_has_quorum == 1) <= floor(count(up{job="smalti-metadata"}) / 2) + 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: The loss of one more metadata node stops the cluster, runbook: Replace a metadata node's disk}
      - alert: SmaltiMetadataHistoryLost
        expr: smalti_log_halted == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has halted: smalti status says why, and what to do"}
      - alert: SmaltiMetadataDiskHangs
        expr: smalti_log_wal_write_age_seconds > 3
        labels: {severity: ticket}
        annotations: {summary: "A write of {{ $labels.instance }} has not returned", runbook: Replace a metadata node's disk}
      - alert: SmaltiSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(smalti_volume_commit_call_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Commit p99 is {{ $value | humanizeDuration }}"}
      - alert: SmaltiLaneFlapping
        expr: increase(smalti_log_rejoins_total[15m]) > 20
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps losing its lane: check its disk and network"}
      - alert: SmaltiRequestsFailing
        expr: sum(rate(smalti_volume_request_failures_total{status=~"5.."}[5m])) > 0.01 * sum(rate(smalti_volume_request_seconds_count[5m]))
        for: 5m
        labels: {severity: page}
        annotations: {summary: Over 1% of the requests to volume servers fail}
      - alert: SmaltiOverloaded
        expr: increase(smalti_log_rejections_total[5m]) > 0 or increase(smalti_connections_refused_total[5m]) > 0 or increase(smalti_admission_refused_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses work because a limit is reached"}
      - alert: SmaltiCertificateExpiring
        expr: smalti_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 30 days", runbook: Renew certificates and tokens}
      # A token counts once it has been in use for a day, which excludes the short ones that clients renew by themselves.
      - alert: SmaltiTokenExpiring
        expr: min by (scope) (smalti_token_expiry_timestamp_seconds == smalti_token_expiry_timestamp_seconds offset 1d) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A token of scope {{ $labels.scope }} is in use and expires within 30 days", runbook: Renew certificates and tokens}

  - name: smalti-disks
    interval: 2s
    rules:
      - alert: SmaltiDiskFailed
        expr: smalti_disk_health == 2
        labels: {severity: ticket}
        annotations: {summary: "The disk at {{ $labels.path }} of {{ $labels.instance }} has failed", runbook: Replace a volume server's disk}
      - alert: SmaltiDiskSlow
        expr: smalti_disk_health == 1
        for: 10s
        labels: {severity: ticket}
        annotations: {summary: "The disk at {{ $labels.path }} of {{ $labels.instance }} is slow or hangs", runbook: Replace a volume server's disk}

  - name: smalti-durability
    rules:
      # A node without a majority gets no heartbeats, so its counts are excluded.
      - alert: SmaltiFilesUnavailable
        expr: min(smalti_cluster_no_copy_volumes and smalti_log_has_quorum == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} volumes have no complete, available replica, or too few shards", runbook: Replace a volume server}
      - alert: SmaltiVolumesUnconfirmed
        expr: min(smalti_cluster_waiting_volumes{state="unconfirmed"} and ignoring (state) smalti_log_has_quorum == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} volumes refuse reads until two replicas confirm them", runbook: Volumes wait for absent disks}
      - alert: SmaltiDeletesWait
        expr: min(smalti_metadata_awaited_addresses and smalti_log_has_quorum == 1) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Volumes refuse deletes, and wait for {{ $value }} former addresses", runbook: Deletes wait for former servers}
      - alert: SmaltiLastCopy
        expr: min(smalti_cluster_one_copy_volumes and smalti_log_has_quorum == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} volumes have one complete, available replica, or no spare shard", runbook: Replace a volume server}
      - alert: SmaltiDegradedVolumes
        expr: min(smalti_cluster_degraded_volumes) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volumes lack a complete third replica or a shard", runbook: Replace a volume server}
      - alert: SmaltiEncodingFails
        expr: min(smalti_cluster_failing_encodings) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volumes keep failing to be erasure-coded", runbook: An encoding keeps failing}
      - alert: SmaltiErasureOverdue
        expr: min(smalti_cluster_reclaim_overdue_disks) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} disks may keep deleted files beyond the reclaim deadline", runbook: An erasure is overdue}
      - alert: SmaltiVolumeServersUnreachable
        expr: min(smalti_cluster_unreachable_servers) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volume servers are unreachable", runbook: Replace a volume server}
      - alert: SmaltiDrainStuck
        expr: min(smalti_cluster_stuck_drains) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: A draining server's replicas cannot move, runbook: Drain and remove a volume server}
      - alert: SmaltiCorruptionFound
        expr: increase(smalti_maintenance_scrub_errors_total[1h]) > 0 or increase(smalti_storage_corrupt_reads_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found corrupt copies", runbook: Replace a volume server's disk}

  # The inner expressions are those of each node that has a majority, since the others get no heartbeats.
  - name: smalti-zones
    rules:
      - alert: SmaltiZoneDown
        expr: >
          min by (zone) (
            sum by (instance, zone) (smalti_cluster_rack_servers{zone!="",state="unreachable"}) / sum by (instance, zone) (smalti_cluster_rack_servers)
            and on (instance) smalti_log_has_quorum == 1
          ) > 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Most volume servers of the zone {{ $labels.zone }} are unreachable", runbook: A zone or a rack is down}
      - alert: SmaltiRackDown
        expr: >
          min by (zone, rack) (
            sum without (state) (smalti_cluster_rack_servers{rack!="",state="unreachable"}) / sum without (state) (smalti_cluster_rack_servers)
            and on (instance) smalti_log_has_quorum == 1
          ) > 0.5
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "Most volume servers of the rack {{ $labels.rack }} are unreachable", runbook: A zone or a rack is down}
      - alert: SmaltiVolumeServersIsolated
        expr: min by (zone, rack) (smalti_cluster_rack_servers{state="isolated"} and on (instance) smalti_log_has_quorum == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volume servers of the rack {{ $labels.rack }} are cut off from others", runbook: A zone or a rack is down}
      # SmaltiDegradedVolumes does not count these volumes.
      - alert: SmaltiLongMaintenance
        expr: min(smalti_cluster_maintenance_volumes and smalti_log_has_quorum == 1) > 0
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volumes lack a third replica because of maintenance", runbook: Stop a rack or a zone}
      - alert: SmaltiReplicasShareDomain
        expr: min(smalti_cluster_shared_domain_volumes and smalti_log_has_quorum == 1) > 0 unless min(delta(smalti_cluster_shared_domain_volumes[1h])) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} volumes have two replicas in one zone or rack, and the number does not fall", runbook: Disks are full}

  - name: smalti-capacity
    rules:
      - alert: SmaltiLowSpace
        expr: max(smalti_cluster_free_bytes) < 0.15 * max(smalti_cluster_capacity_bytes)
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: Less than 15% of the capacity is free, runbook: Disks are full}
      - alert: SmaltiNoWritableVolume
        expr: max(smalti_cluster_writable_volumes) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: No volume takes uploads, runbook: Disks are full}
      - alert: SmaltiGarbageAccumulating
        expr: max(smalti_cluster_garbage_bytes) > 0.35 * max(smalti_cluster_stored_bytes)
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: Compaction is paused or does not keep up, runbook: Disks are full}
      # The age is +Inf in a cluster without backups, and after a rebuild.
      - alert: SmaltiBackupOld
        expr: min(smalti_cluster_backup_age_seconds) > 50 * 3600 and min(min_over_time(smalti_cluster_backup_age_seconds[30d])) < Inf
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: No backup has completed for over 50 hours or since a rebuild, runbook: Backups}

  # None of these fires in a cluster without the scrape job smalti-index.
  - name: smalti-index
    rules:
      - alert: SmaltiIndexUnavailable
        expr: count(up{job="smalti-index"}) unless count(smalti_index_serving == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No index node reaches a majority, so S3 and tus requests fail", runbook: Name index}
      - alert: SmaltiIndexNodeDown
        expr: up{job="smalti-index"} == 0 or smalti_index_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not serve", runbook: Name index}
      # Beyond garbage-delay, a restore would bring back names whose files are deleted.
      - alert: SmaltiIndexArchiveFailing
        expr: smalti_index_archive_lag_seconds > 180
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot archive the index: smalti status says why"}
      - alert: SmaltiIndexGarbageWaiting
        expr: smalti_index_garbage_lag_seconds > 3600 and smalti_index_serving == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The files of deleted objects are not being deleted: see the log of {{ $labels.instance }}"}
