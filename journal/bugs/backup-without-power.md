# A backup with no `power` wrote off every stopped VM

**Found by** an independent tester (a model). Fixed.

**Cause.** Only the word `stopped` kept a VM that no host shows. A blank counted as running, and so did `paused`, although some clouds keep no domain for a suspended VM.

**Fix.** Only a backup that says that a VM runs or migrates lets a roll call prove it gone. Any other VM [is kept](stopped-vm-is-written-off.md), and reads `reserved`, as a stopped one.
A night in which no VM has a power is still refused, if it lists one that was stopped and that no host shows.

| Option | Outcome |
| --- | --- |
| Refuse only the night that loses the column | Built first. It left a first backup open |
| Refuse a backup with no `power` | Dropped. It may be the only backup |
| **Keep each VM that is not said to run** | First dismissed, since it also keeps those that were deleted. But with such a backup the two give the same evidence |

**Cost.** With no `power` and no `keeps_domain`, each VM that was deleted since the backup stays in the export until `abandon`. It blocks nothing. OpenStack's conversion now gives `keeps_domain` to paused VMs too.

**A map's lock** takes the place of the power, so the store of a second repair now keeps each locked VM that no host shows. That would have emptied gone.txt, and unlocked those VMs as stopped.
The first repair's holds.json knows which of them ran, and the second goes by that.

**Tests.** tests/standby/test_lost_columns.py, whose blank and paused cases failed before, and tests/maps/test_doubt.py.
