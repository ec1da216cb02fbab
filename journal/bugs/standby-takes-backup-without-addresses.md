# A backup with no addresses replaces a standby's only record of them

**Found by** an independent tester (a model).

**How it showed.** No host could see addresses. One night's backup had no ips.csv, and after the rebuild a running VM's address
was given out.

**Cause.** A table was compared with the smaller of the last backup's count and the agents', so one that no agent reports was
unguarded.

**Fix.** Only rows that an agent saw end are taken off the last backup's count. A table of any size that had unreported rows may
not become empty.

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** A table that really halves unseen needs `--trust-backup`. A loss of less than half still passes for a day's deletions.

**Still open.** The loss of under half has an expected failure in tests/standby/test_backups_that_pass.py.
