# Prometheus alert rules. Scrape /metrics of every replica, under the job name `rollcall`.
groups:
  - name: rollcall
    rules:
      - alert: RollcallDown
        expr: absent(rollcall_serving{job="rollcall"} == 1)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No replica serves. Run `rollcall doctor`."}
      - alert: RollcallReplicaDown
        expr: up{job="rollcall"} == 0 or rollcall_serving == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Replica {{ $labels.instance }} does not serve. Run `rollcall doctor`."}
      - alert: RollcallNeedsOperator
        expr: max by (job) (rollcall_notices) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "`rollcall status` has a notice."}
      - alert: RollcallEpochNeedsRenewal
        expr: max by (job) (rollcall_awaiting_renewal and rollcall_stale == 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} new or rebooted hosts take no new VM. Run `rollcall epoch renew`."}
      - alert: RollcallDiskLow
        expr: rollcall_disk_free_bytes < 2e9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Replica {{ $labels.instance }} has under 2 GB free."}
      - alert: RollcallCertificateExpires
        expr: min by (job, role, name) (rollcall_first_expiry) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.role }} {{ $labels.name }} ends within 14 days."}
      - alert: RollcallClientExpires
        expr: sum by (job, client) (increase(rollcall_api_expiring_requests_total[2d])) > 0
        labels: {severity: warning}
        annotations: {summary: "The certificate of client {{ $labels.client }} ends within 30 days."}

  # A replica with no quorum has only old figures, so these leave it out.
  - name: rollcall-standby
    rules:
      - alert: RollcallWouldNotRecover
        expr: min by (job) (rollcall_forecast_recovered_ratio and rollcall_stale == 0) < 0.99
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "A rebuild would recover {{ $value | humanizePercentage }} of the VMs."}
      - alert: RollcallSubnetsWouldBlock
        expr: max by (job) (rollcall_forecast_blocked_subnets and rollcall_stale == 0) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} subnets would give out no address. Run `rollcall readiness`."}
      - alert: RollcallAgentsSilent
        expr: max by (job) (rollcall_forecast_silent_hosts and rollcall_stale == 0) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} agents do not report. Run `rollcall hosts`."}
      - alert: RollcallBackupOld
        expr: time() - max by (job) (rollcall_backup_taken_at and rollcall_stale == 0) > 26 * 3600
        labels: {severity: critical}
        annotations: {summary: "The standby's backup is over 26 hours old. Check the nightly job."}
      - alert: RollcallDrift
        expr: max by (job, cause) (rollcall_drift and ignoring (cause) rollcall_stale == 0) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Drift: {{ $value }} {{ $labels.cause }}. Run `rollcall drift list`."}
      - alert: RollcallRepairFails
        expr: min by (job) (rollcall_trial_verified and rollcall_stale == 0) == 0
        labels: {severity: critical}
        annotations: {summary: "OpenStack's repair would not verify. Run `rollcall readiness`."}
      - alert: RollcallRepairUntried
        expr: time() - max by (job) (rollcall_trial_at and rollcall_stale == 0) > 8 * 86400
        labels: {severity: warning}
        annotations: {summary: "OpenStack's repair was last tried over 8 days ago."}
      - alert: RollcallForecastOld
        expr: time() - max by (job) (rollcall_forecast_at and rollcall_stale == 0) > 1800
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Readiness has not been taken for half an hour. Read the leader's log."}
