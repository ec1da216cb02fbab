# A twin cloud's backup is refused only after it has replaced the good one

**Found by** an independent tester (a model).

**How it showed.** `standby` exited with 3, but the store had the other cloud's backup.

**Cause.** Only hosts' names were compared before the swap.

**Fix.** The order carries a sample of the backup's VMs. It is refused if none is in the last backup or in any report.

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** Up to 16 KiB more in each night's order. A cloud of under 20 VMs is still not told from its twin.

**Still open.** The small twin has an expected failure in tests/standby/test_backups_that_pass.py.
