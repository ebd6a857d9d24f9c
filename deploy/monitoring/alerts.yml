# Alert rules for the jobs of prometheus.yml.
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
          first_step: "Stop no node. 'coralreel status' names the unreachable ones: bring them back."
      - alert: CoralreelVideosUnreadable
        expr: min(coralreel_cluster_unreadable_videos) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }} videos have no replica and too few fragments on the reachable nodes."
          first_step: "Stop no node and wipe no disk. Bring the unreachable nodes back with their data."
      - alert: CoralreelDurabilityUnknown
        expr: min(coralreel_cluster_unassessed_groups) > 0 or absent(coralreel_cluster_unassessed_groups)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No scraped node can assess every group, so videos may be at risk unnoticed.
          first_step: "Check the 'coralreel-cluster' job and its token, then the links between regions."
      - alert: CoralreelRepairStalled
        expr: |
          min(coralreel_cluster_degraded_videos) > 0
          unless sum(rate(coralreel_repaired_records_total[10m]) + rate(coralreel_handed_off_records_total[10m])) > 0
        for: 30m # Longer than repair.delay.
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} videos are degraded, and nothing is being repaired."
          first_step: "'coralreel cluster show': slots move only with a quorum and a spare machine."
      - alert: CoralreelControllerQuorumLost
        expr: max(coralreel_cluster_controller_quorum) == 0 or max(coralreel_controller_quorum) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The controllers have no quorum, so the slots of dead nodes are not reassigned.
          first_step: "Restart the controllers, or recover (docs/membership.md#controller-failures) them. Videos are unaffected."
      - alert: CoralreelControllerUnreachable
        expr: min(coralreel_cluster_unreachable_controllers) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} controllers are unreachable."
          first_step: "Restart or replace it before a second one fails."
      - alert: CoralreelControllerDiskFault
        expr: max(coralreel_cluster_finding{kind="controller_disks"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The disk of a controller has failed, is stalled, or is nearly full.
          first_step: "'coralreel status' names it. Repair it before a second one fails."
      - alert: CoralreelControllerOutsideQuorum
        expr: coralreel_controller_quorum == 0 and on () max(coralreel_controller_quorum) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Controller {{ $labels.instance }} runs, but is not part of the others' quorum.
          first_step: "'coralreel cluster show' names its problem. Check its route to the other controllers."

  - name: coralreel-nodes
    rules:
      - alert: CoralreelRegionDown
        expr: avg by (region) (up{job="coralreel"}) < 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Most nodes of {{ $labels.region }} are down.
          first_step: "Send its clients to the other regions. Its slots are not reassigned automatically."
      - alert: CoralreelPartition
        expr: |
          max(coralreel_cluster_finding{kind="cut_links"}) == 1
          or (max(coralreel_cluster_finding{kind="unreachable_regions"}) == 1 unless on () avg by (region) (up{job="coralreel"}) < 0.5)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Running regions cannot reach each other. Restart no node; 'coralreel status' names the regions.
          first_step: "Restart no node. Follow Partition (docs/runbooks.md#partition)."
      - alert: CoralreelNodeDown
        expr: up{job="coralreel"} == 0 unless on (region) avg by (region) (up{job="coralreel"}) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} is down.
          first_step: "Restart it. After 'repair.delay' its slots move."
      - alert: CoralreelNodeNotCaughtUp
        expr: coralreel_unready_groups > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} cannot fetch the tombstones of {{ $value }} groups, and does not serve their records.
          first_step: "Check its route to the other regions."
      - alert: CoralreelNodeWithoutController
        expr: coralreel_controller_connected == 0 and on () max(coralreel_cluster_controller_quorum) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The heartbeats of node {{ $labels.instance }} do not reach the leading controller.
          first_step: "Check its route to the controllers."
      - alert: CoralreelVolumeFailed
        expr: coralreel_disk_failed > 0
        labels: { severity: warning }
        annotations:
          summary: The disk at {{ $labels.directory }} of node {{ $labels.instance }} has failed.
          first_step: "Mount or replace the disk, and restart the node; a new disk needs '--replace'."
      - alert: CoralreelDiskStalled
        expr: coralreel_disk_stalled > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The disk at {{ $labels.directory }} of node {{ $labels.instance }} does not answer.
          first_step: "Check the kernel log and the file system. The volume recovers by itself (docs/storage.md#stalled-disks)."
      - alert: CoralreelSlowHardware
        expr: max(coralreel_cluster_finding{kind="slow_disks"}) == 1 or max(coralreel_cluster_finding{kind="slow_nodes"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A disk or a node is much slower than its peers; 'coralreel status' names it.
          first_step: "'coralreel status' names it. Check its health and its other users."
      - alert: CoralreelErasureOverdue
        expr: coralreel_storage_erasure_overdue_volumes > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has {{ $value }} volumes that may keep the bytes of deleted videos beyond delete.erase_within.
          first_step: "Return the volume to service, or wipe its disk."
      - alert: CoralreelCorruptRecords
        expr: increase(coralreel_storage_corrupt_records_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has found corrupt records in the last hour.
          first_step: "Repair restores them. Replace the disk if it recurs."
      - alert: CoralreelCertificateExpiring
        # ACME clients renew 30 days before the expiry, or 15 days if a certificate lasts 45.
        expr: >
          min by (use) (coralreel_certificate_expiry_timestamp_seconds{use!="public"}) - time() < 28 * 86400
          or min by (use) (coralreel_certificate_expiry_timestamp_seconds{use="public"}) - time() < 10 * 86400
        labels: { severity: warning }
        annotations:
          summary: A {{ $labels.use }} certificate expires in {{ $value | humanizeDuration }}; 'coralreel status' names its processes.
          first_step: "Renew and reload (docs/runbooks.md#certificates) it."
      - alert: CoralreelCertificateInvalid
        expr: max(coralreel_cluster_finding{kind="invalid_certificates"}) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: A certificate has expired, or would fail a restart; 'coralreel status' names it.
          first_step: "Restart no process. Renew and reload (docs/runbooks.md#certificates) it."
      - alert: CoralreelClusterFullSoon
        expr: min(coralreel_cluster_days_until_full) < 30
        for: 3h
        labels: { severity: warning }
        annotations:
          summary: At the growth of the last day, a region's capacity disks are full in {{ $value | humanize }} days.
          first_step: "Add nodes to every region (docs/runbooks.md#growth)."
      - alert: CoralreelVisibilityTableNearlyFull
        expr: max(coralreel_visibility_records) > 0.8 * 524288
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node has {{ $value | humanize }} visibility records. At 524,288 it refuses to block further videos, or to delete them with a retention.
          first_step: "Purge videos that need no restore, or add nodes (docs/blocking.md#limits)."
      - alert: CoralreelUploadCallbacksPending
        expr: min_over_time(coralreel_upload_callbacks_pending[30m]) > 0 and on (instance) increase(coralreel_resumable_events_total{event="callback_failed"}[30m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.instance }} has undelivered upload callbacks, and its attempts fail.
          first_step: "Check that upload.callback_url answers with 2xx (docs/resumable-uploads.md#callbacks)."
      - alert: CoralreelDiskNearlyFull
        expr: 1 - coralreel_disk_available_bytes / coralreel_disk_limit_bytes > 0.9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The disk at {{ $labels.directory }} of node {{ $labels.instance }} is {{ $value | humanizePercentage }} full.
          first_step: "Add nodes. For the fast tier, check that demotion runs."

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
          first_step: "'coralreel status' names the main cause, and the body of a '503' the details."
      - alert: CoralreelUploadsRefused
        expr: max(coralreel_cluster_finding{kind="uploads_refused"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Too few reachable nodes have free space to make every upload durable.
          first_step: "'coralreel status' names the full and the unreachable nodes."
      - alert: CoralreelHotReadsSlow
        # The promise for hot reads, which come from a cache or a replica.
        expr: histogram_quantile(0.99, sum by (region, le) (rate(coralreel_http_read_latency_seconds_bucket{source!="rebuild", source!="none"}[5m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 time to the first chunk of a hot read is {{ $value | humanizeDuration }} in {{ $labels.region }}.
          first_step: "Look at the busiest node's CPU. The log line 'slow read' and a read with X-Request-Id name the wait."
      - alert: CoralreelReadsSlow
        # All reads together are held to the limit of cold ones.
        expr: histogram_quantile(0.99, sum by (region, le) (rate(coralreel_http_read_latency_seconds_bucket[5m]))) > 0.2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 time to the first chunk is {{ $value | humanizeDuration }} in {{ $labels.region }}.
          first_step: "Look at the rebuild rate, the cross-region traffic and the busiest node's CPU."
      - alert: CoralreelRebuildsShed
        expr: sum by (region) (rate(coralreel_shed_rebuilds_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Region {{ $labels.region }} refuses cold reads because it is overloaded.
          first_step: "Find the client that scans the library, or add nodes."
      - alert: CoralreelCoresExhausted
        expr: sum by (region) (rate(coralreel_admission_refusals_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Region {{ $labels.region }} refuses requests because its nodes lack cores.
          first_step: "Look for one starved machine in coralreel_admission_scheduling_delay_seconds, or add nodes."
      - alert: CoralreelDemotionStalled
        expr: sum(coralreel_demotion_queue_videos) > 0 and sum(rate(coralreel_demotions_total[30m])) == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} replicas wait for demotion, and none is demoted."
          first_step: "Demotion waits while it is paused, or a region or two holders are out of reach."
      - alert: CoralreelDemotionPaused
        expr: max(coralreel_cluster_demotion_paused) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Demotion has been paused for 6 hours, and the fast tier is filling.
          first_step: "'coralreel cluster resume-demotion'."
