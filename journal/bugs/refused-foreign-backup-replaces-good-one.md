# A twin cloud's backup is refused only after it has replaced the good one

**Found by** an independent tester (a model).

**How it showed.** `standby` exited with 3, but the store had the other cloud's backup.

**Cause.** Only hosts' names were compared before the swap.

**Fix.** The order carries a sample of the backup's VMs. It is refused if none is in the last backup or in any report.

**Tests.** tests/standby/test_poorer_backups.py, seen to fail without the fix. The tester's script, unchanged, is now right, and
so is its control.

**Cost.** Up to 16 KiB more in each night's order.

**A small twin.** A cloud of under 20 VMs was let off, since all of them might be new. Now that holds only if each VM of the last backup is
reported nowhere, and its host has an agent. tests/standby/test_backups_that_pass.py failed before, with 19 VMs and with one.
