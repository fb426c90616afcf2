# Prometheus alert rules for one hoptrace cluster. They assume that every node is scraped in a job
# whose name starts with "hoptrace". docs/playbook.md has the first step for each alert.
groups:
  - name: hoptrace
    rules:
      - alert: HoptraceNodeDown
        expr: up{job=~"hoptrace.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. While one of three controllers is down, do not restart another."
      - alert: HoptraceNodeNotReady
        expr: hoptrace_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.instance }} is not ready; its /readyz says why."
      - alert: HoptraceNoControllerReady
        expr: absent(hoptrace_ready{role="controller"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is ready, so traces can be neither submitted nor read.
      - alert: HoptraceNoCollector
        expr: max(hoptrace_controller_live_collectors) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No collector is running, so traces get no verdict.
      - alert: HoptraceStoreNearQuota
        expr: hoptrace_controller_store_used_bytes / hoptrace_controller_store_quota_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota; new traces are refused at 85%."
      - alert: HoptraceArchiveStalled
        expr: hoptrace_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot archive or index finished traces. If no controller can, the store fills and new traces are refused."
      - alert: HoptraceArchiveDiskFillsSoon
        expr: hoptrace_archive_days_until_full < 7
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value | humanize }} days."
      - alert: HoptraceArchiveDiskLow
        expr: hoptrace_archive_free_bytes < hoptrace_archive_min_free_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full; new traces are refused when half of the controllers' are."
      - alert: HoptraceArchiveCopiesMissing
        expr: hoptrace_archive_missing_segments > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} segments of the archive, and has not been able to fetch them from the other controllers, or they are only in another bucket."
      - alert: HoptraceArchiveSegmentLost
        expr: max(hoptrace_archive_lost_segments) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments of the archive have no intact copy."
      - alert: HoptraceStoreDiskSlow
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket{job=~"hoptrace.*"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync time of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: HoptraceFrequentElections
        expr: increase(etcd_server_leader_changes_seen_total{job=~"hoptrace.*"}[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} saw more than 5 store leaders in 15 minutes."
      - alert: HoptraceTracesRefused
        expr: sum(rate(hoptrace_controller_requests_total{method="CreateTrace", code="resource_exhausted"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: An admission limit or the store's quota has been refusing traces for 10 minutes.
      - alert: HoptraceWebhookFailing
        expr: sum(rate(hoptrace_controller_webhook_requests_total{result!="delivered"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A webhook has been failing or refusing events for 10 minutes.
      - alert: HoptraceManyInconclusiveVerdicts
        expr: |
          sum(increase(hoptrace_collector_verdicts_total{outcome="inconclusive", reason!~"no_traffic|cancelled"}[30m]))
            > 10 + 0.1 * sum(increase(hoptrace_collector_verdicts_total[30m]))
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the verdicts are inconclusive for a reason other than an idle flow or a cancellation.
      - alert: HoptraceCertificateExpiresSoon
        expr: hoptrace_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: HoptraceSwitchCertificateExpiresSoon
        expr: min(hoptrace_controller_switch_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of an enrolled switch expires in {{ $value | humanizeDuration }}; 'hoptrace enrolment list' names it."
      - alert: HoptraceTracesOverdue
        expr: max(hoptrace_controller_overdue_traces) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} traces have no verdict a minute after their deadline."
      - alert: HoptraceCommitsRefused
        expr: sum(increase(hoptrace_controller_refused_commits_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A controller has refused a collector's update as invalid; its log names the collector and the cause.
      - alert: HoptraceStoreOutOfSpace
        expr: max(hoptrace_store_out_of_space) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store has exceeded its quota, and refuses writes.
      - alert: HoptraceStoreCorrupt
        # A controller that has exited for a corruption counts it at its next start, which need not raise the series.
        expr: >
          sum(increase(hoptrace_store_corruption_alarms_total[1h])) > 0
          or sum(hoptrace_store_corruption_alarms_total and time() - process_start_time_seconds < 3600) > 0
        labels: {severity: warning}
        annotations:
          summary: The controllers' databases have differed; check the disk and memory of the controller that the logs name.
      - alert: HoptraceSwitchDropsRise
        # A tenant's own rules and addresses can cause the other reasons. A steady shaper stays below 5 times its earlier rate.
        expr: >
          sum by (switch, reason) (rate(hoptrace_agent_dropped_packets_total{
            reason=~"queue_full|connection_table_full|connection_tracking|no_neighbor|port_down|tunnel_error|bad_tunnel_checksum"}[5m])) > 100
          unless sum by (switch, reason) (rate(hoptrace_agent_dropped_packets_total[5m]))
            < 5 * sum by (switch, reason) (rate(hoptrace_agent_dropped_packets_total[6h] offset 1h))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.switch }} drops {{ $value | humanize }} packets a second for {{ $labels.reason }}; 'hoptrace drops --switch {{ $labels.switch }}' has the ports."
