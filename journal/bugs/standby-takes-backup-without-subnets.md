# A backup with no subnets replaces a standby's good one

**Found by** an independent tester (a model).

**How it showed.** One night's backup had no subnets.csv. After the rebuild every request got `subnet-unknown`.

**Cause.** The check had its own list of tables, without subnets and hosts.

**Fix.** It covers every table of a backup, by [the same rule](standby-takes-backup-without-addresses.md).

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** As there.
