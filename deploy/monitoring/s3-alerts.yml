# Alert rules for the S3 gateways. docs/s3-index.md has their scrape job, coralreel-s3.
groups:
  - name: coralreel-s3
    rules:
      - alert: CoralreelS3GatewayDown
        expr: up{job="coralreel-s3"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The S3 gateway {{ $labels.instance }} does not answer."
          first_step: "'journalctl -u coralreel-s3' on that machine has the reason why it does not start."
      - alert: CoralreelS3DatabaseOutdated
        expr: max(coralreel_s3_index_is_outdated) == 1
        labels: { severity: critical }
        annotations:
          summary: The database of the S3 index lacks acknowledged writes, so a gateway refuses it.
          first_step: "Stop any former primary. If the alert remains, stop the gateways, and run 'coralreel-s3 rebuild'. The journal has every acknowledged name."
      - alert: CoralreelS3DatabaseUnreachable
        expr: coralreel_s3_index_poll_age_seconds > 10 unless on () max(coralreel_s3_index_is_outdated) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The S3 gateway {{ $labels.instance }} reaches no primary database or no quorum of nodes, and answers 503."
          first_step: Read the gateway's log. If the primary has failed, follow the failover steps in docs/s3-index.md.
      - alert: CoralreelS3NoWriter
        expr: count(up{job="coralreel-s3"}) unless max(coralreel_s3_index_is_writer + coralreel_s3_index_is_outdated) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No S3 gateway is the writer, so every write fails.
          first_step: "Look for 'task=write' in the gateways' logs. A writer needs the primary database, and uploads to the cluster."
      - alert: CoralreelS3RequestsFail
        # 501 answers a request for an unsupported feature.
        expr: |
          sum(rate(coralreel_s3_requests_total{status=~"5..", status!="501"}[5m]))
          / sum(rate(coralreel_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail."
          first_step: "The gateways' logs have the cause. Check 'coralreel status' and the database."
      - alert: CoralreelS3WritesFail
        # Writes can be under 1% of all requests.
        expr: |
          sum(rate(coralreel_s3_requests_total{operation=~"(Put|Post|Copy|Delete|Create|Upload|Complete|Abort).*", status=~"5..", status!="501"}[5m]))
          / sum(rate(coralreel_s3_requests_total{operation=~"(Put|Post|Copy|Delete|Create|Upload|Complete|Abort).*"}[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 writes fail."
          first_step: "The gateways' logs have the cause. Check that the nodes accept their token, and have free space."
      - alert: CoralreelS3BatchesAreSlow
        expr: |
          sum(rate(coralreel_s3_index_batch_duration_seconds_sum[5m]))
          / sum(rate(coralreel_s3_index_batch_duration_seconds_count[5m])) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A batch of S3 writes takes {{ $value | humanizeDuration }}. The writer refuses a request that is 10 s old."
          first_step: Check the disk of the primary database, its synchronous standby, and the latency of uploads.
      - alert: CoralreelS3MaintenanceFails
        # A failed checkpoint or expiry scan is repeated after 10 minutes.
        expr: sum by (task) (increase(coralreel_s3_index_failures_total{task=~"collect|expire|checkpoint"}[30m])) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The task {{ $labels.task }} of the S3 index has been failing for an hour, so space is not freed."
          first_step: "Look for 'index task failed' in the writer's log."
