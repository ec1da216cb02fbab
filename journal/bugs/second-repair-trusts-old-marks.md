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

**Holds that look like the repair's.** That fix left an operator's own `maintenance`, and an administrator's lock with a reason on a VM that its owner had locked before.
A developer (a model) then found a third: a lock on top of the repair's, which changes no column. Now each is told by its date.

- nova records every `lock` and `unlock` in `instance_actions`. One that is not older than the mark ends the repair's claim to the lock. An `unlock` also accepts an inexact record, even if the VM is locked again.
- cinder records no reset, but dates the volume. The script dates its marks after its last change to a volume, so a later date is another's. Such a volume stays in `maintenance`, and the report says so.

**Dropped.** Dating the lock's reason misses a lock that gives none. Comparing a volume's date with the mark's `created_at` fails when a script runs for over a second, since the volume's row is written later.

**Cost.** The repair reads `instance_actions`; the time was not measured. A volume whose row cinder changed for another reason while it was held, such as by `cinder-manage volume update_host`, needs its state reset.
So may one whose mark 0.5.0 wrote, which has only `created_at`. A change made in SQL leaves no date, and is not seen.

**A regression of that fix.** An independent tester (a model) set `maintenance` on a volume that was held for a possible transfer. The second repair took the reset for the operator's answer:
it thawed the snapshot, unlocked the VM and named no transfer, and the former owner could delete the snapshot. One test had served two questions: whose `maintenance` it is, and whether the owner is settled.
Now only leaving `maintenance`, or a corrected `project_id`, settles the owner. A detached volume had the same fault. It now keeps its mark and its frozen snapshots, whose states the operator must reset too.
`verify` refuses an available snapshot of a held volume that another project's VM has, and does not count an earlier repair's attachment as the dump's.

**Tests.** tests/openstack/test_kinds_and_marks.py and test_holds_set_again.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
