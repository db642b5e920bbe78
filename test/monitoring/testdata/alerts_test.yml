# Each case has a healthy phase, in which nothing fires, and then a fault.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 5s
tests:
  - name: two metadata nodes are partitioned, but still scraped and voting
    interval: 1m
    input_series:
      - {series: 'up{job="smalti-metadata",instance="m1"}', values: 1+0x20}
      - {series: 'up{job="smalti-metadata",instance="m2"}', values: 1+0x20}
      - {series: 'up{job="smalti-metadata",instance="m3"}', values: 1+0x20}
      - {series: 'up{job="smalti-metadata",instance="m4"}', values: 1+0x20}
      - {series: 'up{job="smalti-metadata",instance="m5"}', values: 1+0x20}
      - {series: 'smalti_log_voting{instance="m1"}', values: 1+0x20}
      - {series: 'smalti_log_voting{instance="m2"}', values: 1+0x20}
      - {series: 'smalti_log_voting{instance="m3"}', values: 1+0x20}
      - {series: 'smalti_log_voting{instance="m4"}', values: 1+0x20}
      - {series: 'smalti_log_voting{instance="m5"}', values: 1+0x20}
      - {series: 'smalti_log_has_quorum{instance="m1"}', values: 1+0x15 0+0x5}
      - {series: 'smalti_log_has_quorum{instance="m2"}', values: 1+0x15 0+0x5}
      - {series: 'smalti_log_has_quorum{instance="m3"}', values: 1+0x15 0+0x5}
      - {series: 'smalti_log_has_quorum{instance="m4"}', values: 1+0x5 0+0x15}
      - {series: 'smalti_log_has_quorum{instance="m5"}', values: 1+0x2 0+0x18}
      # A node without a majority sees no volume server.
      - {series: 'smalti_cluster_no_copy_volumes{instance="m1"}', values: 0+0x15 900+0x5}
      - {series: 'smalti_cluster_no_copy_volumes{instance="m5"}', values: 0+0x2 900+0x18}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 5m}
      - {expr: *firing, eval_time: 7m30s, exp_samples: [{labels: '{alertname="SmaltiNoSpareMetadataNode"}', value: 1}]}
      - expr: *firing
        eval_time: 19m
        exp_samples: [{labels: '{alertname="SmaltiNoMajority"}', value: 1}, {labels: '{alertname="SmaltiMetadataNodeDown"}', value: 2}]

  - name: one disk stalls for 5 s, one stays slow and one fails
    interval: 5s
    input_series:
      - &majority {series: 'smalti_log_has_quorum{instance="m1"}', values: 1+0x2000}
      - {series: 'smalti_disk_health{instance="v1",path="/mnt/1"}', values: 0 0 1 0+0x20}
      - {series: 'smalti_disk_health{instance="v1",path="/mnt/2"}', values: 0+0x11 1+0x20}
      - {series: 'smalti_disk_health{instance="v1",path="/mnt/3"}', values: 0+0x11 2+0x20}
    promql_expr_test:
      - {expr: 'max_over_time(ALERTS{alertstate="firing"}[55s])', eval_time: 55s}
    alert_rule_test:
      - alertname: SmaltiDiskFailed
        eval_time: 60s
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v1, path: /mnt/3}
            exp_annotations: {summary: The disk at /mnt/3 of v1 has failed, runbook: Replace a volume server's disk}
      - alertname: SmaltiDiskSlow
        eval_time: 70s
        exp_alerts:
          - exp_labels: {severity: ticket, instance: v1, path: /mnt/2}
            exp_annotations: {summary: The disk at /mnt/2 of v1 is slow or hangs, runbook: Replace a volume server's disk}

  - name: volumes lack their confirmation, and a node without a majority sees no server
    interval: 1m
    input_series:
      - *majority
      - {series: 'smalti_cluster_waiting_volumes{instance="m1",state="unconfirmed"}', values: 0+0x9 7+0x10}
      - {series: 'smalti_cluster_waiting_volumes{instance="m2",state="unconfirmed"}', values: 900+0x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - {expr: *firing, eval_time: 15m, exp_samples: [{labels: '{alertname="SmaltiVolumesUnconfirmed"}', value: 1}]}

  - name: all replicas of a volume change their addresses
    interval: 1m
    input_series:
      - *majority
      - {series: 'smalti_metadata_awaited_addresses{instance="m1"}', values: 0+0x9 3+0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 12m}
      - {expr: *firing, eval_time: 17m, exp_samples: [{labels: '{alertname="SmaltiDeletesWait"}', value: 1}]}

  - name: volumes lose their copies one after another
    interval: 1m
    input_series:
      - *majority
      - {series: 'smalti_cluster_unreachable_servers{instance="m1"}', values: 0+0x9 1+0x400}
      - {series: 'smalti_cluster_degraded_volumes{instance="m1"}', values: 0+0x9 7+0x400}
      - {series: 'smalti_cluster_one_copy_volumes{instance="m1"}', values: 0+0x11 7+0x4 0+0x400}
      - {series: 'smalti_cluster_no_copy_volumes{instance="m1"}', values: 0+0x16 7+0x4 0+0x400}
      - {series: 'smalti_cluster_stuck_drains{instance="m1"}', values: 0+0x300 1+0x100}
      - {series: 'smalti_cluster_failing_encodings{instance="m1"}', values: 0+0x9 1+0x400}
      - {series: 'smalti_cluster_reclaim_overdue_disks{instance="m1"}', values: 0+0x9 1+0x400}
    promql_expr_test:
      - {expr: *firing, eval_time: 11m}
      - {expr: *firing, eval_time: 15m, exp_samples: [{labels: '{alertname="SmaltiLastCopy"}', value: 1}]}
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="SmaltiFilesUnavailable"}', value: 1}]}
      - expr: *firing
        eval_time: 380m
        exp_samples:
          - {labels: '{alertname="SmaltiDegradedVolumes"}', value: 1}
          - {labels: '{alertname="SmaltiVolumeServersUnreachable"}', value: 1}
          - {labels: '{alertname="SmaltiDrainStuck"}', value: 1}
          - {labels: '{alertname="SmaltiEncodingFails"}', value: 1}
          - {labels: '{alertname="SmaltiErasureOverdue"}', value: 1}

  - name: a certificate and a token near their expiry, beside tokens that are renewed all the time
    interval: 4m
    input_series:
      - *majority
      - {series: 'smalti_certificate_expiry_timestamp_seconds{instance="m1"}', values: 2600000+0x400}
      - {series: 'smalti_token_expiry_timestamp_seconds{instance="m1",scope="api"}', values: 2600000+0x400}
      - {series: 'smalti_token_expiry_timestamp_seconds{instance="m1",scope="monitor"}', values: 9000000+0x400}
      - {series: 'smalti_token_expiry_timestamp_seconds{instance="m1",scope="admin"}', values: 3600+240x400}
    promql_expr_test:
      - {expr: *firing, eval_time: 1h}
      - expr: *firing
        eval_time: 25h
        exp_samples: [{labels: '{alertname="SmaltiCertificateExpiring"}', value: 1}, {labels: '{alertname="SmaltiTokenExpiring"}', value: 1}]

  - name: the disks fill with garbage, and requests fail
    interval: 1m
    input_series:
      - *majority
      - {series: smalti_cluster_capacity_bytes, values: 1000+0x400}
      - {series: smalti_cluster_stored_bytes, values: 800+0x9 990+0x400}
      - {series: smalti_cluster_free_bytes, values: 200+0x9 10+0x400}
      - {series: smalti_cluster_garbage_bytes, values: 200+0x9 400+0x400}
      - {series: smalti_cluster_writable_volumes, values: 8+0x9 0+0x400}
      - {series: smalti_volume_request_seconds_count, values: 0+1000x400}
      - {series: 'smalti_volume_request_failures_total{status="404"}', values: 0+500x400}
      - {series: 'smalti_volume_request_failures_total{status="507"}', values: 0+0x9 0+500x400}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m}
      - expr: *firing
        eval_time: 380m
        exp_samples:
          - {labels: '{alertname="SmaltiLowSpace"}', value: 1}
          - {labels: '{alertname="SmaltiNoWritableVolume"}', value: 1}
          - {labels: '{alertname="SmaltiGarbageAccumulating"}', value: 1}
          - {labels: '{alertname="SmaltiRequestsFailing"}', value: 1}

  - name: commits turn slow, a lane flaps, a disk hangs, a node halts, work is refused and a scrub finds corruption
    interval: 1m
    input_series:
      - *majority
      - {series: 'smalti_volume_commit_call_seconds_bucket{le="0.008"}', values: 0+100x19 2000+0x30}
      - {series: 'smalti_volume_commit_call_seconds_bucket{le="0.512"}', values: 0+100x50}
      - {series: 'smalti_volume_commit_call_seconds_bucket{le="+Inf"}', values: 0+100x50}
      - {series: smalti_log_rejoins_total, values: 0+0x19 0+5x30}
      - {series: smalti_log_halted, values: 0+0x19 1+0x30}
      - {series: smalti_log_wal_write_age_seconds, values: 0.01+0x19 0+60x30}
      - {series: smalti_log_rejections_total, values: 0+0x19 0+5x30}
      - {series: smalti_maintenance_scrub_errors_total, values: 0+0x29 1+0x20}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m}
      - expr: *firing
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="SmaltiSlowCommits"}', value: 1}
          - {labels: '{alertname="SmaltiLaneFlapping"}', value: 1}
          - {labels: '{alertname="SmaltiMetadataHistoryLost"}', value: 1}
          - {labels: '{alertname="SmaltiMetadataDiskHangs"}', value: 1}
          - {labels: '{alertname="SmaltiOverloaded"}', value: 1}
          - {labels: '{alertname="SmaltiCorruptionFound"}', value: 1}

  - name: the index cannot archive, and then loses its majority
    interval: 1m
    input_series:
      - {series: 'smalti_log_has_quorum{instance="m1"}', values: 1+0x20}
      - {series: 'up{job="smalti-index",instance="i1"}', values: 1+0x20}
      - {series: 'smalti_index_serving{job="smalti-index",instance="i1"}', values: 1+0x10 0+0x10}
      - {series: 'smalti_index_archive_lag_seconds{instance="i1"}', values: 0+0x4 60+60x5 0+0x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - {expr: *firing, eval_time: 9m, exp_samples: [{labels: '{alertname="SmaltiIndexArchiveFailing"}', value: 1}]}
      - {expr: *firing, eval_time: 12m, exp_samples: [{labels: '{alertname="SmaltiIndexUnavailable"}', value: 1}]}

  - name: a zone is in maintenance, and stays down after it
    interval: 1m
    input_series:
      - {series: 'smalti_log_has_quorum{instance="m1"}', values: 1+0x500}
      - {series: 'smalti_cluster_rack_servers{instance="m1",zone="a",rack="1",state="maintenance"}', values: 20+0x399 0+0x100}
      - {series: 'smalti_cluster_rack_servers{instance="m1",zone="a",rack="1",state="unreachable"}', values: 0+0x399 20+0x100}
      - {series: 'smalti_cluster_maintenance_volumes{instance="m1"}', values: 900+0x399 0+0x100}
      - {series: 'smalti_cluster_rack_servers{instance="m1",zone="b",rack="1",state="ready"}', values: 19+0x500}
      - {series: 'smalti_cluster_rack_servers{instance="m1",zone="b",rack="1",state="unreachable"}', values: 1+0x500}
      # A node that is cut off keeps the counts from before.
      - {series: 'smalti_log_has_quorum{instance="m2"}', values: 1+0x399 _x100}
      - {series: 'smalti_cluster_rack_servers{instance="m2",zone="a",rack="1",state="unreachable"}', values: 0+0x500}
      - {series: 'smalti_cluster_rack_servers{instance="m2",zone="a",rack="1",state="maintenance"}', values: 20+0x500}
    promql_expr_test:
      - {expr: *firing, eval_time: 5h}
      - {expr: *firing, eval_time: 6h30m, exp_samples: [{labels: '{alertname="SmaltiLongMaintenance"}', value: 1}]}
      - expr: *firing
        eval_time: 6h50m
        exp_samples: [{labels: '{alertname="SmaltiZoneDown"}', value: 1}, {labels: '{alertname="SmaltiRackDown"}', value: 1}]

  - name: moves separate the replicas and then stop, and a rack is cut off
    interval: 1m
    input_series:
      - {series: 'smalti_log_has_quorum{instance="m1"}', values: 1+0x250}
      - {series: 'smalti_cluster_shared_domain_volumes{instance="m1"}', values: 1000-1x90 910+0x160}
      - {series: 'smalti_cluster_rack_servers{instance="m1",zone="a",rack="1",state="isolated"}', values: 0+0x200 20+0x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 90m}
      - expr: *firing
        eval_time: 3h40m
        exp_samples: [{labels: '{alertname="SmaltiReplicasShareDomain"}', value: 1}, {labels: '{alertname="SmaltiVolumeServersIsolated"}', value: 1}]

  - name: backups begin late, and then stop
    interval: 1m
    input_series:
      - *majority
      - {series: 'smalti_cluster_backup_age_seconds{instance="m1"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf 179400+60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 14m}
      - {expr: *firing, eval_time: 24m}
      - {expr: *firing, eval_time: 40m, exp_samples: [{labels: '{alertname="SmaltiBackupOld"}', value: 1}]}
