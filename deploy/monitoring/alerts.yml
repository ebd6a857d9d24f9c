# Alert rules for the jobs of prometheus.yml. docs/monitoring.md gives the first step for each.
groups:
  # A cut-off observer sees too little, so each rule takes the observer that makes it safest.
  - name: coralreel-durability
    rules:
      - alert: CoralreelVideosAtRisk
        expr: max(coralreel_cluster_at_risk_videos) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} videos would not survive the further loss of a region plus two machines."
      - alert: CoralreelVideosUnreadable
        expr: min(coralreel_cluster_unreadable_videos) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} videos have no replica and too few fragments on the reachable nodes."
      - alert: CoralreelDurabilityUnknown
        expr: min(coralreel_cluster_unassessed_groups) > 0 or absent(coralreel_cluster_unassessed_groups)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No scraped node can assess every group, so videos may be at risk unnoticed.
      - alert: CoralreelRepairStalled
        expr: |
          min(coralreel_cluster_degraded_videos) > 0
          unless sum(rate(coralreel_repaired_records_total[10m]) + rate(coralreel_handed_off_records_total[10m])) > 0
        for: 30m # Longer than repair.delay.
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} videos are degraded, and nothing is being repaired."
      - alert: CoralreelControllerQuorumLost
        expr: max(coralreel_cluster_controller_quorum) == 0 or max(coralreel_controller_quorum) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The controllers have no quorum, so the slots of dead nodes are not reassigned.
      - alert: CoralreelControllerUnreachable
        expr: min(coralreel_cluster_unreachable_controllers) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} controllers are unreachable."
      - alert: CoralreelControllerOutsideQuorum
        expr: coralreel_controller_quorum == 0 and on () max(coralreel_controller_quorum) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Controller {{ $labels.instance }} runs, but is not part of the others' quorum.

  - name: coralreel-nodes
    rules:
      - alert: CoralreelRegionDown
        expr: avg by (region) (up{job="coralreel"}) < 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Most nodes of {{ $labels.region }} are down.
      - alert: CoralreelPartition
        expr: |
          max(coralreel_cluster_finding{kind="cut_links"}) == 1
          or (max(coralreel_cluster_finding{kind="unreachable_regions"}) == 1 unless on () avg by (region) (up{job="coralreel"}) < 0.5)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Running regions cannot reach each other. Restart no node; 'coralreel status' names the regions.
      - alert: CoralreelNodeDown
        expr: up{job="coralreel"} == 0 unless on (region) avg by (region) (up{job="coralreel"}) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} is down.
      - alert: CoralreelNodeNotCaughtUp
        expr: coralreel_unready_groups > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} cannot fetch the tombstones of {{ $value }} groups, and does not serve their records.
      - alert: CoralreelNodeWithoutController
        expr: coralreel_controller_connected == 0 and on () max(coralreel_cluster_controller_quorum) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The heartbeats of node {{ $labels.instance }} do not reach the leading controller.
      - alert: CoralreelVolumeFailed
        expr: coralreel_storage_failed_volumes > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value }} failed {{ $labels.class }} volumes.
      - alert: CoralreelDiskStalled
        expr: coralreel_storage_stalled_volumes > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value }} {{ $labels.class }} volumes whose disk does not answer.
      - alert: CoralreelSlowHardware
        expr: max(coralreel_cluster_finding{kind="slow_disks"}) == 1 or max(coralreel_cluster_finding{kind="slow_nodes"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A disk or a node is much slower than its peers; 'coralreel status' names it.
      - alert: CoralreelErasureOverdue
        expr: coralreel_storage_erasure_overdue_volumes > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value }} volumes that may keep the bytes of deleted videos beyond delete.erase_within.
      - alert: CoralreelCorruptRecords
        expr: increase(coralreel_storage_corrupt_records_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has found corrupt records in the last hour.
      - alert: CoralreelCertificateExpiring
        # ACME clients renew 30 days before the expiry.
        expr: min by (use) (coralreel_certificate_expiry_timestamp_seconds) - time() < 28 * 86400
        labels: { severity: warning }
        annotations:
          summary: A {{ $labels.use }} certificate expires in {{ $value | humanizeDuration }}; 'coralreel status' names its processes.
      - alert: CoralreelCertificateInvalid
        expr: max(coralreel_cluster_finding{kind="invalid_certificates"}) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: A certificate has expired, or would fail a restart; 'coralreel status' names it.
      - alert: CoralreelDiskNearlyFull
        expr: 1 - coralreel_storage_available_bytes / coralreel_storage_limit_bytes > 0.9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The {{ $labels.class }} tier of node {{ $labels.instance }} is {{ $value | humanizePercentage }} full.

  - name: coralreel-service
    rules:
      - alert: CoralreelRequestsFailing
        expr: |
          sum by (region, kind) (rate(coralreel_http_failed_requests_total{kind!="other"}[5m]))
          / sum by (region, kind) (rate(coralreel_http_requests_total[5m])) > 0.001
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of {{ $labels.kind }} requests fail in {{ $labels.region }}."
      - alert: CoralreelUploadsRefused
        expr: max(coralreel_cluster_finding{kind="uploads_refused"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Too few reachable nodes have free space to make every upload durable.
      - alert: CoralreelReadsSlow
        # The histogram mixes hot and cold reads, so it is held to the limit of cold ones.
        expr: histogram_quantile(0.99, sum by (region, le) (rate(coralreel_http_read_latency_seconds_bucket[5m]))) > 0.2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 time to the first chunk is {{ $value | humanizeDuration }} in {{ $labels.region }}.
      - alert: CoralreelRebuildsShed
        expr: sum by (region) (rate(coralreel_shed_rebuilds_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Region {{ $labels.region }} refuses cold reads because it is overloaded.
      - alert: CoralreelDemotionStalled
        expr: sum(coralreel_demotion_queue_videos) > 0 and sum(rate(coralreel_demotions_total[30m])) == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} replicas wait for demotion, and none is demoted."
      - alert: CoralreelDemotionPaused
        expr: max(coralreel_cluster_demotion_paused) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Demotion has been paused for 6 hours, and the fast tier is filling.
