# For `promtool test rules`. Replica b has no quorum, and remembers a bad day.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 10m
tests:
  - name: all is well
    interval: 5m
    input_series:
      - {series: 'rollcall_serving{job="rollcall",instance="a"}', values: 1x12}
      - {series: 'rollcall_stale{job="rollcall",instance="a"}', values: 0x12}
      - {series: 'rollcall_stale{job="rollcall",instance="b"}', values: 1x12}
      - {series: 'rollcall_forecast_at{job="rollcall",instance="a"}', values: 0+300x12}
      - {series: 'rollcall_forecast_recovered_ratio{job="rollcall",instance="a"}', values: 0.995x12}
      - {series: 'rollcall_forecast_recovered_ratio{job="rollcall",instance="b"}', values: 0.5x12}
      - {series: 'rollcall_backup_taken_at{job="rollcall",instance="a"}', values: 0x12}
      - {series: 'rollcall_drift{job="rollcall",instance="a",cause="rogue"}', values: 0x12}
      - {series: 'rollcall_drift{job="rollcall",instance="b",cause="rogue"}', values: 3x12}
      - {series: 'rollcall_trial_verified{job="rollcall",instance="a"}', values: 1x12}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}
  - name: each rule fires
    interval: 5m
    input_series:
      - {series: 'rollcall_serving{job="rollcall"}', values: 0x2600}
      - {series: 'rollcall_stale{job="rollcall"}', values: 0x2600}
      - {series: 'rollcall_notices{job="rollcall"}', values: 1x2600}
      - {series: 'rollcall_awaiting_renewal{job="rollcall"}', values: 4x2600}
      - {series: 'rollcall_disk_free_bytes{job="rollcall"}', values: 1x2600}
      - {series: 'rollcall_first_expiry{job="rollcall",role="agent",name="h1"}', values: 1000000x2600}
      - {series: 'rollcall_api_expiring_requests_total{job="rollcall",client="cron"}', values: 0+1x2600}
      - {series: 'rollcall_forecast_at{job="rollcall"}', values: 0x2600}
      - {series: 'rollcall_forecast_recovered_ratio{job="rollcall"}', values: 0.98x2600}
      - {series: 'rollcall_forecast_blocked_subnets{job="rollcall"}', values: 1x2600}
      - {series: 'rollcall_forecast_silent_hosts{job="rollcall"}', values: 1x2600}
      - {series: 'rollcall_backup_taken_at{job="rollcall"}', values: 0x2600}
      - {series: 'rollcall_drift{job="rollcall",cause="rogue"}', values: 1x2600}
      - {series: 'rollcall_trial_verified{job="rollcall"}', values: 0x2600}
      - {series: 'rollcall_trial_at{job="rollcall"}', values: 0x2600}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 9d, exp_samples: [{labels: "{}", value: 15}]}
