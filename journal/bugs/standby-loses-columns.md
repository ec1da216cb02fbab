# A standby takes a backup that has lost a whole column

**Found by** an independent tester (a model). Fixed.

**How it showed.** A night's backup had every row, but no `kept_back` and no volume's project, as after a changed query. The standby took it, and
`readiness` said "Ready" with no drift. After the rebuild a new VM got a kept-back address, and another project got a customer's volume.

**The promise.** The changelog: "A poorer backup or export does not replace a good one". Exports are guarded against just this loss.

**Cause.** `facts/backup/only_records.py` and `_check_size` compare only which rows there are, and no values.

**Fix.** A backup is refused if no row has a VM's or a volume's project, a gateway, a pool or `kept_back`, while a row that it keeps had one which no agent reports.
If only some rows lose a value, that passes for a day's changes.

**Cost.** Removing the very last such value needs `--trust-backup` once.

**Tests.** tests/standby/test_backups_that_pass.py for each column, tests/outsider/test_standby_loses_columns.py.
