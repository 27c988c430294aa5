# For `promtool test rules`. Each fault begins at minute 30: its alert is silent before, and fires after its delay.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes{state="unavailable"}
        values: 0x29 2x90
      - series: mirrorvol_volumes{state="healthy"}
        values: 9x120
    alert_rule_test:
      - { alertname: MirrorvolVolumesUnavailable, eval_time: 30m }
      - alertname: MirrorvolVolumesUnavailable
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 volume(s) refuse I/O. Run `mirrorvol volume list --needs-attention`."
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes{state="read_only"}
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolVolumesReadOnly, eval_time: 30m }
      - alertname: MirrorvolVolumesReadOnly
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 volume(s) have too few replicas to accept writes."
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes{state="degraded"}
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolVolumesDegraded, eval_time: 74m }
      - alertname: MirrorvolVolumesDegraded
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 volume(s) have fewer than three replicas in sync."
  - interval: 1m
    input_series:
      - series: mirrorvol_quarantined_volumes
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolReplicasQuarantined, eval_time: 29m }
      - alertname: MirrorvolReplicasQuarantined
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 volume(s) have a diverged replica. Run `mirrorvol volume lineage NAME`."
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes_in_shared_racks
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolReplicasShareRack, eval_time: 74m }
      - alertname: MirrorvolReplicasShareRack
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 volume(s) have two of their three replicas in one rack."
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes_with_lost_blocks
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolBlocksLost, eval_time: 29m }
      - alertname: MirrorvolBlocksLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 volume(s) or their snapshots have lost blocks. Run `mirrorvol volume status NAME`."
  - interval: 1m
    input_series:
      - series: mirrorvol_volumes_with_discarded_writes
        values: 0x29 2x30 0x60
    alert_rule_test:
      - { alertname: MirrorvolWritesDiscarded, eval_time: 29m }
      - alertname: MirrorvolWritesDiscarded
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 volume(s) dropped writes that their guests may have flushed."
      - { alertname: MirrorvolWritesDiscarded, eval_time: 62m }
  - interval: 1m
    input_series:
      - series: mirrorvol_metadata_outdated
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolMetadataOutdated, eval_time: 29m }
      - alertname: MirrorvolMetadataOutdated
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "etcd is older than the replicas. Run `mirrorvol cluster rebuild`."
  - interval: 1m
    input_series:
      - series: mirrorvol_certificate_expiry_timestamp_seconds
        values: 5185170x120
    alert_rule_test:
      - { alertname: MirrorvolCertificateExpiring, eval_time: 29m }
      - alertname: MirrorvolCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 certificate(s) expire within 60 days. Run `mirrorvol credentials renew --dir DIR`."
  - interval: 1m
    input_series:
      - series: mirrorvol_etcd_alarms
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolEtcdAlarm, eval_time: 29m }
      - alertname: MirrorvolEtcdAlarm
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "etcd has raised an alarm and takes no writes. Run `mirrorvol cluster status`."
  - interval: 1m
    input_series:
      - series: mirrorvol_metadata_available{instance="c1"}
        values: 0x120
      - series: mirrorvol_metadata_available{instance="c2"}
        values: 1x29 0x90
    alert_rule_test:
      - { alertname: MirrorvolMetadataUnavailable, eval_time: 30m }
      - alertname: MirrorvolMetadataUnavailable
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No controller reaches etcd. No volume can attach or fail over."
  - interval: 1m
    input_series:
      - series: mirrorvol_etcd_failed_calls_total{job="mirrorvol-gateway", instance="g1"}
        values: 0x29 1+1x90
    alert_rule_test:
      - { alertname: MirrorvolGatewayWithoutEtcd, eval_time: 32m }
      - alertname: MirrorvolGatewayWithoutEtcd
        eval_time: 33m
        exp_alerts:
          - exp_labels: { severity: critical, job: mirrorvol-gateway, instance: g1 }
            exp_annotations:
              summary: "g1 cannot reach etcd. Its volumes cannot attach or fail over."
  - interval: 1m
    input_series:
      - series: mirrorvol_acked_positions_unsaved{instance="g1"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolAckedPositionsUnsaved, eval_time: 30m }
      - alertname: MirrorvolAckedPositionsUnsaved
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: warning, instance: g1 }
            exp_annotations:
              summary: "g1 cannot save its acknowledged positions. Its /health names the file."
  # An outage of 90 s.
  - interval: 15s
    input_series:
      - series: mirrorvol_etcd_failed_calls_total{job="mirrorvol-gateway", instance="g1"}
        values: 0x39 3+3x5 18x40
    alert_rule_test:
      - { alertname: MirrorvolGatewayWithoutEtcd, eval_time: 13m }
  - interval: 1m
    input_series:
      - series: mirrorvol_controller_elected{instance="c1"}
        values: 0x120
      - series: mirrorvol_controller_elected{instance="c2"}
        values: 1x29 stale
    alert_rule_test:
      - { alertname: MirrorvolNoElectedController, eval_time: 31m }
      - alertname: MirrorvolNoElectedController
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "No controller is elected. Nothing is repaired, and the volume alerts may be silent."
  - interval: 1m
    input_series:
      - series: mirrorvol_nodes{state="down"}
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolNodesDown, eval_time: 34m }
      - alertname: MirrorvolNodesDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "2 node(s) are down. Run `mirrorvol node list`."
  - interval: 1m
    input_series:
      - series: up{job="mirrorvol-gateway", instance="g1"}
        values: 1x29 0x90
      - series: up{job="other"}
        values: 0x120
    alert_rule_test:
      - { alertname: MirrorvolTargetDown, eval_time: 31m }
      - alertname: MirrorvolTargetDown
        eval_time: 32m
        exp_alerts:
          - exp_labels: { severity: warning, job: mirrorvol-gateway, instance: g1 }
            exp_annotations:
              summary: "g1 does not answer."
  - interval: 1m
    input_series:
      - series: mirrorvol_node_disk_healthy{job="mirrorvol-node", instance="n1"}
        values: 1x29 0x90
    alert_rule_test:
      - { alertname: MirrorvolDiskFailed, eval_time: 34m }
      - alertname: MirrorvolDiskFailed
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning, job: mirrorvol-node, instance: n1 }
            exp_annotations:
              summary: "The disk of n1 has failed or hangs."
  - interval: 1m
    input_series:
      - series: mirrorvol_node_disk_available_bytes{job="mirrorvol-node", instance="n1"}
        values: 16x29 14x90
      - series: mirrorvol_node_disk_size_bytes{job="mirrorvol-node", instance="n1"}
        values: 100x120
    alert_rule_test:
      - { alertname: MirrorvolDiskAlmostFull, eval_time: 34m }
      - alertname: MirrorvolDiskAlmostFull
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning, job: mirrorvol-node, instance: n1 }
            exp_annotations:
              summary: "n1 has less than 15% free space. Add nodes or drain it."
  - interval: 1m
    input_series:
      - series: mirrorvol_node_disk_full{job="mirrorvol-node", instance="n1"}
        values: 0x9 1x9 0x99
      - series: mirrorvol_node_refused_writes_total{job="mirrorvol-node", instance="n1"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolDiskFull, eval_time: 9m }
      - alertname: MirrorvolDiskFull
        eval_time: 10m
        exp_alerts: &disk_full_alerts
          - exp_labels: { severity: critical, job: mirrorvol-node, instance: n1 }
            exp_annotations:
              summary: "n1 refuses writes for lack of space. Guests may be paused."
      - { alertname: MirrorvolDiskFull, eval_time: 29m }
      - { alertname: MirrorvolDiskFull, eval_time: 30m, exp_alerts: *disk_full_alerts }
  - interval: 1m
    input_series:
      - series: mirrorvol_corrupt_blocks_total{job="mirrorvol-node", instance="n1"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolCorruptBlocks, eval_time: 29m }
      - alertname: MirrorvolCorruptBlocks
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: mirrorvol-node, instance: n1 }
            exp_annotations:
              summary: "n1 read blocks that failed their checksums. Check its disk."
  - interval: 1m
    input_series:
      - series: mirrorvol_bitmap_audit_mismatch_total{job="mirrorvol-node", instance="n1"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolBitmapAuditMismatch, eval_time: 29m }
      - alertname: MirrorvolBitmapAuditMismatch
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: mirrorvol-node, instance: n1 }
            exp_annotations:
              summary: "A resync to n1 repaired blocks that no bitmap had marked."
  - interval: 1m
    input_series:
      - series: mirrorvol_request_errors_total{job="mirrorvol-gateway", instance="g1", operation="write"}
        values: 0x29 1+1x90
      - series: mirrorvol_request_errors_total{job="mirrorvol-controller", instance="c1"}
        values: 0+1x120
    alert_rule_test:
      - { alertname: MirrorvolRequestsFailing, eval_time: 29m }
      - alertname: MirrorvolRequestsFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, instance: g1 }
            exp_annotations:
              summary: "Clients of g1 receive I/O errors."
  - interval: 1m
    input_series:
      - series: mirrorvol_request_duration_seconds_bucket{job="mirrorvol-gateway", instance="g1", operation="write", le="0.05"}
        values: 0+100x29 2950+50x90
      - series: mirrorvol_request_duration_seconds_bucket{job="mirrorvol-gateway", instance="g1", operation="write", le="0.1"}
        values: 0+100x120
      - series: mirrorvol_request_duration_seconds_bucket{job="mirrorvol-gateway", instance="g1", operation="write", le="+Inf"}
        values: 0+100x120
    alert_rule_test:
      - { alertname: MirrorvolWriteLatencyHigh, eval_time: 39m }
      - alertname: MirrorvolWriteLatencyHigh
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: warning, instance: g1 }
            exp_annotations:
              summary: "The write p99 of g1 exceeds 50 ms."
  - interval: 1m
    input_series:
      - series: mirrorvol_resync_throttled{instance="n1"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolResyncThrottled, eval_time: 32m }
      - alertname: MirrorvolResyncThrottled
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: "Guest latency throttles a resync on n1. Reduce its load, or raise latency_target."
  - interval: 1m
    input_series:
      - series: mirrorvol_nodes{state="slow"}
        values: 0x29 1x90
    alert_rule_test:
      - { alertname: MirrorvolNodesSlow, eval_time: 34m }
      - alertname: MirrorvolNodesSlow
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "1 node(s) are much slower than their peers. Run `mirrorvol node list`."
  - interval: 1m
    input_series:
      - series: mirrorvol_stalled_volumes
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolRequestsStalled, eval_time: 30m }
      - alertname: MirrorvolRequestsStalled
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "The requests of 2 volume(s) hang. Run `mirrorvol cluster status`."
  - interval: 1m
    input_series:
      - series: mirrorvol_down_gateways_with_attachments
        values: 0x29 2x90
    alert_rule_test:
      - { alertname: MirrorvolGatewayDown, eval_time: 30m }
      - alertname: MirrorvolGatewayDown
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "2 gateway(s) with attached guests are down. Run `mirrorvol cluster status`."
