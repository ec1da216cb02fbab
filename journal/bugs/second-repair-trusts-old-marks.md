# A second repair frees a shelved VM's volume, and lifts an owner's lock

**Found by** an independent tester (a model). Fixed.

**How it shows.** The first repair's notes overrule the second dump, which is right.

1. An operator takes a volume out of `maintenance` by resetting its state. Its owner attaches it and shelves the VM, so it is `reserved`, and cinder refuses to delete it.
   The second repair lists it as detached, and `release-volumes.sql` makes it `available`. cinder then deletes it on request, though the shelved VM has it.
2. An operator unlocks a VM that the first repair locked, and its owner then locks it. The second repair unlocks it.

**The promise.** Promise 3: nothing goes back to an older state. docs/openstack.md: a second repair "lifts what was withheld", and resetting and unlocking are its own remedies.

**Cause.** Neither remedy removes the repair's mark. `Volumes._settle` takes the status from it even if the volume is in `maintenance` no more, and `Locks._lift` takes `locked_by` from it even if the lock is the owner's.

**Fix.** A mark counts only while its hold stands. For a volume that is `maintenance`. For a VM it is an administrator's lock with the repair's reason, which nova removes at an unlock.
A VM that is locked again gets a new mark, or a third repair would have the same fault. And a volume with a reservation that stays is `reserved`, whatever a mark says.
The marks of hosts and ports are in the columns that the remedy overwrites, so they cannot go stale.

**Cost.** None measured. Two cases still look like the repair's own hold: a volume that an operator took out of `maintenance` and put back,
and an administrator's lock with a reason on a VM that its owner had locked before the first repair. That becomes the owner's again.

**Tests.** tests/openstack/test_kinds_and_marks.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
