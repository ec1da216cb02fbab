# A second repair frees a shelved VM's volume, and lifts an owner's lock

**Found by** an independent tester (a model). Open.

**How it shows.** The first repair's notes overrule the second dump, which is right.

1. An operator takes a volume out of `maintenance` by resetting its state. Its owner attaches it and shelves the VM, so it is `reserved`, and cinder refuses to delete it.
   The second repair lists it as detached, and `release-volumes.sql` makes it `available`. cinder then deletes it on request, though the shelved VM has it.
2. An operator unlocks a VM that the first repair locked, and its owner then locks it. The second repair unlocks it.

**The promise.** Promise 3: nothing goes back to an older state. docs/openstack.md: a second repair "lifts what was withheld", and resetting and unlocking are its own remedies.

**Cause.** Neither remedy removes the repair's mark. `Volumes._settle` takes the status from it even if the volume is in `maintenance` no more, and `Locks._lift` takes `locked_by` from it even if the lock is the owner's.

**Test.** tests/real/cloud/test_volumes_through_two_repairs.py. Its controls are a volume and a VM that the first repair did not hold.
