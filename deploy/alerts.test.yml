# Each rule is silent for half an hour of health, and fires in half an hour of trouble.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'huddle_cluster_cells_down{job="huddle", instance="a"}', values: "0x29 1x30"}
      - {series: 'huddle_cluster_cells_at_risk{job="huddle", instance="a"}', values: "0x29 2x30"}
      - {series: 'huddle_cluster_coordinator_up{job="huddle", instance="a"}', values: "1x29 0x30"}
      - {series: 'huddle_server_ready{job="huddle", instance="a"}', values: "1x29 0x30"}
      - {series: 'huddle_commands_total{job="huddle", instance="a"}', values: "0+1000x60"}
      - {series: 'huddle_failures_total{job="huddle", instance="a", word="UNAVAILABLE"}', values: "0+1x29 30+50x30"}
      - {series: 'huddle_failures_total{job="huddle", instance="a", word="FULL"}', values: "0x29 0+1x30"}
      - {series: 'huddle_cluster_cells_nearly_full{job="huddle", instance="a"}', values: "0x29 4x30"}
      - {series: 'huddle_server_clock_skew_seconds{job="huddle", instance="a"}', values: "0.01x29 -2x30"}
      - {series: 'huddle_server_disk_free_bytes{job="huddle", instance="a"}', values: "70x29 55x30"}
      - {series: 'huddle_server_disk_bytes{job="huddle", instance="a"}', values: "100x60"}
      - {series: 'huddle_server_sync_duration_seconds_bucket{job="huddle", instance="a", le="0.064"}', values: "0+100x29 2950+50x30"}
      - {series: 'huddle_server_sync_duration_seconds_bucket{job="huddle", instance="a", le="0.256"}', values: "0+100x60"}
      - {series: 'huddle_server_sync_duration_seconds_bucket{job="huddle", instance="a", le="+Inf"}', values: "0+100x60"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="HuddleCellDown"}', value: 1}
          - {labels: '{alertname="HuddleCellAtRisk"}', value: 1}
          - {labels: '{alertname="HuddleCoordinatorDown"}', value: 1}
          - {labels: '{alertname="HuddleProcessDown"}', value: 1}
          - {labels: '{alertname="HuddleRequestsFail"}', value: 1}
          - {labels: '{alertname="HuddleFull"}', value: 1}
          - {labels: '{alertname="HuddleNearCapacity"}', value: 1}
          - {labels: '{alertname="HuddleDiskFilling"}', value: 1}
          - {labels: '{alertname="HuddleClockOff"}', value: 1}
          - {labels: '{alertname="HuddleSlowSyncs"}', value: 1}
  # One cell fills, and one gateway is cut off from it.
  - interval: 1m
    input_series:
      - {series: 'huddle_cluster_cells_nearly_full{job="huddle", instance="a"}', values: "0x29 1x30"}
      - {series: 'huddle_cluster_cells_nearly_full{job="huddle", instance="b"}', values: "0x60"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 36m
        exp_samples:
          - {labels: '{alertname="HuddleNearCapacity"}', value: 1}
