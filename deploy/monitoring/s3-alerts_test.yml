# Run with `promtool test rules s3-alerts_test.yml`. Each case lists every alert that fires.
rule_files: [s3-alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy gateway raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_writer{instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_outdated{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_poll_age_seconds{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_requests_total{status="200"}', values: 0+100x90 }
      - { series: 'coralreel_s3_requests_total{status="501"}', values: 0+50x90 }
      - { series: 'coralreel_s3_index_batch_duration_seconds_sum', values: 0+30x90 }
      - { series: 'coralreel_s3_index_batch_duration_seconds_count', values: 0+100x90 }
      - { series: 'coralreel_s3_index_failures_total{task="checkpoint"}', values: 0x20 1x69 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: an outdated database raises one alert
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_writer{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_is_outdated{instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_poll_age_seconds{instance="a"}', values: 0+60x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoralreelS3DatabaseOutdated"}', value: 1 }

  - name: a failed primary
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_writer{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_is_outdated{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_poll_age_seconds{instance="a"}', values: 0+60x90 }
      - { series: 'coralreel_s3_requests_total{status="200"}', values: 0x90 }
      - { series: 'coralreel_s3_requests_total{status="503"}', values: 0+9x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoralreelS3DatabaseUnreachable"}', value: 1 }
          - { labels: '{alertname="CoralreelS3NoWriter"}', value: 1 }
          - { labels: '{alertname="CoralreelS3RequestsFail"}', value: 1 }

  - name: every upload fails among many reads
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_writer{instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_outdated{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_requests_total{operation="GetObject", status="200"}', values: 0+10000x90 }
      - { series: 'coralreel_s3_requests_total{operation="PutObject", status="503"}', values: 0+8x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoralreelS3WritesFail"}', value: 1 }

  - name: every gateway is down
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoralreelS3GatewayDown"}', value: 1 }
          - { labels: '{alertname="CoralreelS3NoWriter"}', value: 1 }

  - name: a slow database
    interval: 1m
    input_series:
      - { series: 'up{job="coralreel-s3", instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_writer{instance="a"}', values: 1x90 }
      - { series: 'coralreel_s3_index_is_outdated{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_poll_age_seconds{instance="a"}', values: 0x90 }
      - { series: 'coralreel_s3_index_batch_duration_seconds_sum', values: 0+60x90 }
      - { series: 'coralreel_s3_index_batch_duration_seconds_count', values: 0+20x90 }
      - { series: 'coralreel_s3_index_failures_total{task="checkpoint"}', values: 0+1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CoralreelS3BatchesAreSlow"}', value: 1 }
          - { labels: '{alertname="CoralreelS3MaintenanceFails"}', value: 1 }
