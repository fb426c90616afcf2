# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="hoptrace"}', values: 1x40}
      - {series: 'hoptrace_ready{role="controller"}', values: 1x40}
      - {series: hoptrace_controller_live_collectors, values: 2x40}
      - {series: hoptrace_controller_overdue_traces, values: 0x40}
      - {series: hoptrace_controller_refused_commits_total, values: 0x40}
      - {series: hoptrace_store_out_of_space, values: 0x40}
      - {series: hoptrace_store_corruption_alarms_total, values: 0x40}
      - {series: hoptrace_archive_failing, values: 0x40}
      - {series: hoptrace_archive_days_until_full, values: 90x40}
      - {series: hoptrace_archive_free_bytes, values: 50x40}
      - {series: hoptrace_archive_min_free_bytes, values: 1x40}
      - {series: hoptrace_archive_lost_segments, values: 0x40}
      - {series: hoptrace_archive_missing_segments, values: 0x40}
      - {series: hoptrace_controller_store_used_bytes, values: 10x40}
      - {series: hoptrace_controller_store_quota_bytes, values: 100x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="hoptrace", le="0.008"}', values: 0+100x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="hoptrace", le="+Inf"}', values: 0+100x40}
      - {series: 'etcd_server_leader_changes_seen_total{job="hoptrace"}', values: 1x40}
      - {series: 'hoptrace_controller_requests_total{method="CreateTrace", code="ok"}', values: 0+100x40}
      - {series: 'hoptrace_collector_verdicts_total{outcome="inconclusive", reason="no_traffic"}', values: 0+100x40}
      - {series: hoptrace_certificate_expiry_timestamp_seconds, values: 31536000x40}
      - {series: hoptrace_controller_switch_certificate_expiry_timestamp_seconds, values: 7776000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}
  - name: every alert fires
    interval: 1m
    input_series:
      - {series: 'up{job="hoptrace"}', values: 0x40}
      - {series: 'hoptrace_ready{role="controller"}', values: 0x40}
      - {series: hoptrace_controller_live_collectors, values: 0x40}
      - {series: hoptrace_controller_overdue_traces, values: 3x40}
      - {series: hoptrace_controller_refused_commits_total, values: 0+1x40}
      - {series: hoptrace_store_out_of_space, values: 1x40}
      - {series: hoptrace_store_corruption_alarms_total, values: 0+1x40}
      - {series: hoptrace_archive_failing, values: 1x40}
      - {series: hoptrace_archive_days_until_full, values: 3x40}
      - {series: hoptrace_archive_free_bytes, values: 1x40}
      - {series: hoptrace_archive_min_free_bytes, values: 2x40}
      - {series: hoptrace_archive_lost_segments, values: 1x40}
      - {series: hoptrace_archive_missing_segments, values: 1x40}
      - {series: hoptrace_controller_store_used_bytes, values: 84x40}
      - {series: hoptrace_controller_store_quota_bytes, values: 100x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="hoptrace", le="0.512"}', values: 0+100x40}
      - {series: 'etcd_disk_wal_fsync_duration_seconds_bucket{job="hoptrace", le="+Inf"}', values: 0+100x40}
      - {series: 'etcd_server_leader_changes_seen_total{job="hoptrace"}', values: 0+1x40}
      - {series: 'hoptrace_controller_requests_total{method="CreateTrace", code="resource_exhausted"}', values: 0+100x40}
      - {series: 'hoptrace_collector_verdicts_total{outcome="inconclusive", reason="hop_unreachable"}', values: 0+100x40}
      - {series: hoptrace_certificate_expiry_timestamp_seconds, values: 86400x40}
      - {series: hoptrace_controller_switch_certificate_expiry_timestamp_seconds, values: 86400x40}
      - {series: 'hoptrace_agent_dropped_packets_total{switch="host-1", reason="queue_full"}', values: 0+12000x40}
      - {series: 'hoptrace_controller_webhook_requests_total{result="failed"}', values: 0+2x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 35m, exp_samples: [{labels: "{}", value: 22}]}

  - name: a second corruption leaves the counter of the restarted controller at 1
    interval: 1m
    input_series:
      - {series: hoptrace_store_corruption_alarms_total, values: 1x200}
      - {series: process_start_time_seconds, values: 0x99 6000x100}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="HoptraceStoreCorrupt"})', eval_time: 90m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="HoptraceStoreCorrupt"})', eval_time: 110m, exp_samples: [{value: 1}]}

  - name: drops raise an alert only if they rise, and not for a tenant's rule
    interval: 1m
    input_series:
      - {series: 'hoptrace_agent_dropped_packets_total{switch="rising", reason="queue_full"}', values: 0+600x470 282000+60000x30}
      - {series: 'hoptrace_agent_dropped_packets_total{switch="steady", reason="queue_full"}', values: 0+60000x500}
      - {series: 'hoptrace_agent_dropped_packets_total{switch="denying", reason="acl_deny"}', values: 0x470 0+60000x30}
    promql_expr_test:
      - {expr: 'count by (switch) (ALERTS{alertname="HoptraceSwitchDropsRise", alertstate="firing"})', eval_time: 495m, exp_samples: [{labels: '{switch="rising"}', value: 1}]}
