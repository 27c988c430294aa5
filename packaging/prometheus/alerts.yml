# Prometheus alert rules. Fleet-wide rules take the maximum, because every controller reports the fleet.
groups:
  - name: mirrorvol
    rules:
      - alert: MirrorvolVolumesUnavailable
        expr: max(mirrorvol_volumes{state="unavailable"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volume(s) refuse I/O. Run `mirrorvol volume list --needs-attention`."
      - alert: MirrorvolVolumesReadOnly
        expr: max(mirrorvol_volumes{state="read_only"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volume(s) have too few replicas to accept writes."
      - alert: MirrorvolRequestsStalled
        expr: max(mirrorvol_stalled_volumes) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The requests of {{ $value }} volume(s) hang. Run `mirrorvol cluster status`."
      - alert: MirrorvolGatewayDown
        expr: max(mirrorvol_down_gateways_with_attachments) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} gateway(s) with attached guests are down. Run `mirrorvol cluster status`."
      - alert: MirrorvolVolumesDegraded
        expr: max(mirrorvol_volumes{state="degraded"}) > 0
        for: 45m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volume(s) have fewer than three replicas in sync."
      - alert: MirrorvolReplicasQuarantined
        expr: max(mirrorvol_quarantined_volumes) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volume(s) have a diverged replica. Run `mirrorvol volume lineage NAME`."
      - alert: MirrorvolReplicasShareRack
        expr: max(mirrorvol_volumes_in_shared_racks) > 0
        for: 45m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volume(s) have two of their three replicas in one rack."
      - alert: MirrorvolBlocksLost
        expr: max(mirrorvol_volumes_with_lost_blocks) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volume(s) or their snapshots have lost blocks. Run `mirrorvol volume status NAME`."
      - alert: MirrorvolWritesDiscarded
        expr: max(mirrorvol_volumes_with_discarded_writes) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} volume(s) dropped writes that their guests may have flushed."
      - alert: MirrorvolMetadataOutdated
        expr: max(mirrorvol_metadata_outdated) > 0
        labels: { severity: critical }
        annotations:
          summary: "etcd is older than the replicas. Run `mirrorvol cluster rebuild`."
      - alert: MirrorvolCertificateExpiring
        expr: count(mirrorvol_certificate_expiry_timestamp_seconds < time() + 60 * 86400)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} certificate(s) expire within 60 days. Run `mirrorvol credentials renew --dir DIR`."
      - alert: MirrorvolEtcdAlarm
        expr: max(mirrorvol_etcd_alarms) > 0
        labels: { severity: critical }
        annotations:
          summary: "etcd has raised an alarm and takes no writes. Run `mirrorvol cluster status`."
      - alert: MirrorvolMetadataUnavailable
        expr: max(mirrorvol_metadata_available) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No controller reaches etcd. No volume can attach or fail over."
      - alert: MirrorvolGatewayWithoutEtcd
        # A call fails every 6 s. `irate` covers a scrape interval above 15 s.
        expr: >
          increase(mirrorvol_etcd_failed_calls_total{job="mirrorvol-gateway"}[30s]) > 0
          or irate(mirrorvol_etcd_failed_calls_total{job="mirrorvol-gateway"}[2m]) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd. Its volumes cannot attach or fail over."
      - alert: MirrorvolAckedPositionsUnsaved
        expr: mirrorvol_acked_positions_unsaved == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot save its acknowledged positions. Its /health names the file."
      - alert: MirrorvolNoElectedController
        expr: absent(mirrorvol_controller_elected == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No controller is elected. Nothing is repaired, and the volume alerts may be silent."
      - alert: MirrorvolNodesDown
        expr: max(mirrorvol_nodes{state="down"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} node(s) are down. Run `mirrorvol node list`."
      - alert: MirrorvolTargetDown
        expr: up{job=~"mirrorvol-(gateway|controller|etcd)"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: MirrorvolDiskFailed
        expr: mirrorvol_node_disk_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed or hangs."
      - alert: MirrorvolDiskAlmostFull
        expr: mirrorvol_node_disk_available_bytes / mirrorvol_node_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has less than 15% free space. Add nodes or drain it."
      - alert: MirrorvolDiskFull
        expr: mirrorvol_node_disk_full == 1 or increase(mirrorvol_node_refused_writes_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of space. Guests may be paused."
      - alert: MirrorvolResyncThrottled
        expr: avg_over_time(mirrorvol_resync_throttled[5m]) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Guest latency throttles a resync on {{ $labels.instance }}. Reduce its load, or raise latency_target."
      - alert: MirrorvolNodesSlow
        expr: max(max_over_time(mirrorvol_nodes{state="slow"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} node(s) are much slower than their peers. Run `mirrorvol node list`."
      - alert: MirrorvolCorruptBlocks
        expr: increase(mirrorvol_corrupt_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} read blocks that failed their checksums. Check its disk."
      - alert: MirrorvolBitmapAuditMismatch
        expr: increase(mirrorvol_bitmap_audit_mismatch_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A resync to {{ $labels.instance }} repaired blocks that no bitmap had marked."
      - alert: MirrorvolRequestsFailing
        expr: sum by (instance) (increase(mirrorvol_request_errors_total{job="mirrorvol-gateway"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Clients of {{ $labels.instance }} receive I/O errors."
      - alert: MirrorvolWriteLatencyHigh
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(mirrorvol_request_duration_seconds_bucket{job="mirrorvol-gateway", operation="write"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The write p99 of {{ $labels.instance }} exceeds 50 ms."
