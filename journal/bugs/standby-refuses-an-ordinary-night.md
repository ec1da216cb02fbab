# A standby refuses every backup once a VM on a dead host is deleted

**Found by** an independent tester (a model). Fixed.

**How it showed.** A host that sees no addresses died. An owner deleted one of its VMs from the database. That night's backup was refused as `shrunken-backup`,
and it was taken only when the host came back. So the standby's backup grows old meanwhile, unless someone adds `--trust-backup`, which turns every guard off.
Before [the rows were compared](standby-takes-backup-without-addresses.md), it was taken.

**The promise.** A silent host blocks only what it could hold. The refusal also says that the rows "are in use", which nobody knows.

**Cause.** `_standing` in `facts/backup/only_records.py` takes a silent host's last report for a VM that runs.

**Fix.** The backup is taken, and the rows that only a silent host's report needs are carried over: the VM with its port and addresses, its volume and its subnet.
Each night does so again, until that host answers or is retired. Simply dropping them would be unsafe.

**Cost.** Until then those rows read as the backup's, although its files lack them.

**Tests.** tests/outsider/test_standby_refuses_an_ordinary_night.py, tests/standby/test_backups_that_pass.py.
