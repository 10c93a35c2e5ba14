# Alert rules for Prometheus. Scrape every server and gateway of one cluster under one job, whose name starts with "huddle".
# docs/watching.md lists the metrics. To test the rules: promtool test rules deploy/alerts.test.yml
groups:
  - name: huddle
    rules:
      # `min` lets no gateway raise these alone, when it is merely cut off.
      - alert: HuddleCellDown
        expr: min by (job) (huddle_cluster_cells_down) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Some keys can't be read or written. `huddle status` says what the cells wait for."}
      - alert: HuddleCellAtRisk
        expr: min by (job) (huddle_cluster_cells_at_risk) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A cell lacks a server, or has two in one domain. Start that server, or add a spare."}
      - alert: HuddleCoordinatorDown
        expr: max by (job) (huddle_cluster_coordinator_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Reads and writes go on, but no item moves and no server is replaced."}
      - alert: HuddleProcessDown
        expr: up{job=~"huddle.*"} == 0 or huddle_server_ready == 0 or huddle_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or isn't ready."}
      - alert: HuddleRequestsFail
        expr: >-
          sum without (word) (rate(huddle_failures_total{word=~"UNAVAILABLE|UNKNOWN"}[5m]))
          > 0.01 * rate(huddle_commands_total[5m])
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of the commands at {{ $labels.instance }} fail."}
      - alert: HuddleFull
        expr: sum by (job) (increase(huddle_failures_total{word="FULL"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Writes find no room. Raise the capacity, enlarge the disks, or add a cell."}
      # Each cell is judged by itself, since one can fill while the cluster has room.
      - alert: HuddleNearCapacity
        expr: max by (job) (huddle_cluster_cells_nearly_full) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A cell holds over 80% of its capacity, or 95% if it evicts. `huddle status` names it."}
      # A table needs room for a copy of itself, so writes can be refused on a disk that is half empty.
      - alert: HuddleDiskFilling
        expr: huddle_server_disk_free_bytes < 0.6 * huddle_server_disk_bytes
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 60% of its disk free, and needs about half."}
      - alert: HuddleClockOff
        expr: abs(huddle_server_clock_skew_seconds) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is off. If a second one is, keys expire at wrong times."}
      - alert: HuddleSlowSyncs
        expr: histogram_quantile(0.99, rate(huddle_server_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "One sync in a hundred at {{ $labels.instance }} takes over 100 ms."}
