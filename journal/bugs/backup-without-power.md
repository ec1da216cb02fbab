# A backup with no `power` wrote off every stopped VM

**Found by** an independent tester (a model). Fixed for a standby's nights, and open for a first backup.

**Cause.** Only the word `stopped` keeps a VM that no host shows. That made `power` a column which guards a customer's addresses, but it was not among those that a night may not lose.

**Fix.** A night in which no VM has a power is refused, if it still lists one that was stopped and that no host shows.

**Open.** In a first backup, a VM with a blank power, or a `paused` one in a cloud that keeps no domain for a suspended VM, still reads `absent`. Its addresses and volumes stay `reserved` until they are released.
To keep every such VM would also keep each one that was deleted since the backup.

**Tests.** tests/standby/test_lost_columns.py. The night's case failed before, and the open ones are expected failures.
