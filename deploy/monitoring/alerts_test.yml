# Run with `promtool test rules alerts_test.yml`. Each case lists every alert that fires.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel", region="east", instance="a"}', values: 1x120 }
      - { series: 'coralreel_cluster_unassessed_groups{instance="a"}', values: 0x120 }
      - { series: 'coralreel_cluster_at_risk_videos{instance="a"}', values: 0x120 }
      - { series: 'coralreel_cluster_degraded_videos{instance="a"}', values: 7x120 }
      - { series: 'coralreel_repaired_records_total{instance="a"}', values: 0+5x120 }
      - { series: 'coralreel_handed_off_records_total{instance="a"}', values: 0x120 }
      - { series: 'coralreel_cluster_controller_quorum{instance="a"}', values: 1x120 }
      - { series: 'coralreel_demotion_queue_videos{instance="a"}', values: 9x120 }
      - { series: 'coralreel_visibility_records{instance="a"}', values: 400000x120 }
      - { series: 'coralreel_upload_callbacks_pending{instance="a"}', values: 3x120 } # A busy node always has some.
      - { series: 'coralreel_resumable_events_total{instance="a", event="callback_failed"}', values: 2x120 }
      - { series: 'coralreel_demotions_total{instance="a"}', values: 0+5x120 }
      - { series: 'coralreel_disk_available_bytes{instance="a", class="fast"}', values: 50x120 }
      - { series: 'coralreel_disk_limit_bytes{instance="a", class="fast"}', values: 100x120 }
      - { series: 'coralreel_http_requests_total{region="east", kind="read", status="2xx"}', values: 0+10000x120 }
      - { series: 'coralreel_http_requests_total{region="east", kind="read", status="5xx"}', values: 0+100x120 } # Mostly clients that left.
      - { series: 'coralreel_http_failed_requests_total{region="east", kind="read", reason="overloaded"}', values: 0+1x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2h, exp_samples: [] }

  - name: a lost region raises one alert instead of one per node
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel", region="east", instance="a"}', values: 1x10 }
      - { series: 'up{job="coralreel", region="west", instance="b"}', values: 0x10 }
      - { series: 'up{job="coralreel", region="west", instance="c"}', values: 0x10 }
      - { series: 'coralreel_cluster_unassessed_groups{instance="a"}', values: 0x10 }
      - { series: 'coralreel_cluster_at_risk_videos{instance="a"}', values: 500x10 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="unreachable_regions"}', values: 1x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="CoralreelRegionDown"}', value: 1 }
          - { labels: '{alertname="CoralreelVideosAtRisk"}', value: 1 }

  - name: an isolated region raises a partition, and its observer no unreadable videos
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel", region="west", instance="b"}', values: 1x10 }
      - { series: 'coralreel_cluster_unassessed_groups{instance="a"}', values: 0x10 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="unreachable_regions"}', values: 1x10 }
      - { series: 'coralreel_cluster_unreadable_videos{instance="a"}', values: 0x10 }
      - { series: 'coralreel_cluster_unreadable_videos{instance="b"}', values: 500x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="CoralreelPartition"}', value: 1 }

  - name: a missing cluster job is not taken for health
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel", region="east", instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="CoralreelDurabilityUnknown"}', value: 1 }

  - name: lost controllers raise no alert per node
    interval: 1m
    input_series:
      - { series: 'coralreel_cluster_unassessed_groups{instance="a"}', values: 0x20 }
      - { series: 'coralreel_cluster_controller_quorum{instance="a"}', values: 0x20 }
      - { series: 'coralreel_cluster_unreachable_controllers{instance="a"}', values: 2x20 }
      - { series: 'coralreel_controller_quorum{instance="c"}', values: 0x20 }
      - { series: 'coralreel_controller_connected{instance="a"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="CoralreelControllerQuorumLost"}', value: 1 }
          - { labels: '{alertname="CoralreelControllerUnreachable"}', value: 1 }

  - name: every other rule fires on its condition
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel", region="east", instance="a"}', values: 1x400 }
      - { series: 'up{job="coralreel", region="east", instance="b"}', values: 0x400 }
      - { series: 'coralreel_cluster_unassessed_groups{instance="a"}', values: 0x400 }
      - { series: 'coralreel_cluster_degraded_videos{instance="a"}', values: 7x400 }
      - { series: 'coralreel_cluster_controller_quorum{instance="a"}', values: 1x400 }
      - { series: 'coralreel_controller_quorum{instance="c"}', values: 1x400 }
      - { series: 'coralreel_controller_quorum{instance="d"}', values: 0x400 }
      - { series: 'coralreel_cluster_demotion_paused{instance="a"}', values: 1x400 }
      - { series: 'coralreel_cluster_unreadable_videos{instance="a"}', values: 2x400 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="cut_links"}', values: 1x400 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="controller_disks"}', values: 1x400 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="uploads_refused"}', values: 1x400 }
      - { series: 'coralreel_controller_connected{instance="a"}', values: 0x400 }
      - { series: 'coralreel_unready_groups{instance="a"}', values: 3x400 }
      - { series: 'coralreel_demotion_queue_videos{instance="a"}', values: 9x400 }
      - { series: 'coralreel_demotions_total{instance="a"}', values: 4x400 }
      - { series: 'coralreel_shed_rebuilds_total{region="east"}', values: 0+1x400 }
      - { series: 'coralreel_admission_refusals_total{region="east"}', values: 0+1x400 }
      - { series: 'coralreel_disk_failed{instance="a", class="fast"}', values: 1x400 }
      - { series: 'coralreel_disk_stalled{instance="a", class="fast"}', values: 1x400 }
      - { series: 'coralreel_storage_erasure_overdue_volumes{instance="a"}', values: 1x400 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="slow_disks"}', values: 1x400 }
      - { series: 'coralreel_cluster_finding{instance="a", kind="invalid_certificates"}', values: 1x400 }
      - { series: 'coralreel_certificate_expiry_timestamp_seconds{instance="a", use="process"}', values: 2000000x400 }
      - { series: 'coralreel_certificate_expiry_timestamp_seconds{instance="a", use="ca"}', values: 3000000x400 }
      - { series: 'coralreel_certificate_expiry_timestamp_seconds{instance="a", use="public"}', values: 1000000x400 }
      - { series: 'coralreel_storage_corrupt_records_total{instance="a"}', values: 0+1x400 }
      - { series: 'coralreel_cluster_days_until_full{instance="a"}', values: 29x400 }
      - { series: 'coralreel_visibility_records{instance="a"}', values: 420000x400 }
      - { series: 'coralreel_upload_callbacks_pending{instance="a"}', values: 1x400 }
      - { series: 'coralreel_resumable_events_total{instance="a", event="callback_failed"}', values: 0+1x400 }
      - { series: 'coralreel_disk_available_bytes{instance="a", class="fast"}', values: 5x400 }
      - { series: 'coralreel_disk_limit_bytes{instance="a", class="fast"}', values: 100x400 }
      - { series: 'coralreel_http_requests_total{region="east", kind="upload", status="2xx"}', values: 0+100x400 }
      - { series: 'coralreel_http_requests_total{region="east", kind="upload", status="5xx"}', values: 0+1x400 }
      - { series: 'coralreel_http_failed_requests_total{region="east", kind="upload", reason="overloaded"}', values: 0+1x400 }
      - { series: 'coralreel_http_read_latency_seconds_bucket{region="east", source="replica", le="0.5"}', values: 0+100x400 }
      - { series: 'coralreel_http_read_latency_seconds_bucket{region="east", source="replica", le="+Inf"}', values: 0+100x400 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 400m
        exp_samples:
          - { labels: '{alertname="CoralreelCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="CoralreelCertificateInvalid"}', value: 1 }
          - { labels: '{alertname="CoralreelClusterFullSoon"}', value: 1 }
          - { labels: '{alertname="CoralreelControllerDiskFault"}', value: 1 }
          - { labels: '{alertname="CoralreelControllerOutsideQuorum"}', value: 1 }
          - { labels: '{alertname="CoralreelCorruptRecords"}', value: 1 }
          - { labels: '{alertname="CoralreelDemotionPaused"}', value: 1 }
          - { labels: '{alertname="CoralreelDemotionStalled"}', value: 1 }
          - { labels: '{alertname="CoralreelDiskNearlyFull"}', value: 1 }
          - { labels: '{alertname="CoralreelDiskStalled"}', value: 1 }
          - { labels: '{alertname="CoralreelErasureOverdue"}', value: 1 }
          - { labels: '{alertname="CoralreelHotReadsSlow"}', value: 1 }
          - { labels: '{alertname="CoralreelNodeDown"}', value: 1 }
          - { labels: '{alertname="CoralreelNodeNotCaughtUp"}', value: 1 }
          - { labels: '{alertname="CoralreelNodeWithoutController"}', value: 1 }
          - { labels: '{alertname="CoralreelPartition"}', value: 1 }
          - { labels: '{alertname="CoralreelReadsSlow"}', value: 1 }
          - { labels: '{alertname="CoralreelRebuildsShed"}', value: 1 }
          - { labels: '{alertname="CoralreelCoresExhausted"}', value: 1 }
          - { labels: '{alertname="CoralreelRepairStalled"}', value: 1 }
          - { labels: '{alertname="CoralreelRequestsFailing"}', value: 1 }
          - { labels: '{alertname="CoralreelSlowHardware"}', value: 1 }
          - { labels: '{alertname="CoralreelUploadCallbacksPending"}', value: 1 }
          - { labels: '{alertname="CoralreelUploadsRefused"}', value: 1 }
          - { labels: '{alertname="CoralreelVideosUnreadable"}', value: 1 }
          - { labels: '{alertname="CoralreelVisibilityTableNearlyFull"}', value: 1 }
          - { labels: '{alertname="CoralreelVolumeFailed"}', value: 1 }
