# A report ended the backup's `kept_back`

**Found by** an independent tester (a model): `clients/backups_kept_back_is_dropped`. Fixed.

**How it showed.** Once a registrar described the subnet, what the backup kept back was given out.

**Cause.** `Spaces.allocatable` read only the most trusted description.

**Fix.** It also heeds the backup's.

**Tests.** tests/backup/test_limits_are_kept.py.

**Cost.** An address that a registrar has since freed stays back until the backup is replaced.
