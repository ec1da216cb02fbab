# After the repair, nova erases the disk of a VM that was unshelved and stopped

**Found by** an independent tester (a model), part: connectors. Fixed.

**How it shows.** nova's `shelved_offload_time` is above 0, so a shelved VM stays on its host for a while. The dump has a VM as
`shelved`. Its owner then unshelves it, at which nova deletes the shelved image, uses it, and stops it. The cloud reads `complete`,
the VM `live`, and the report does not name it. Seconds after step 9, nova's `_poll_shelved_instances` finds that its time is up,
undefines the domain and erases its disk. No copy is left.

**Promise.** 1: nothing that an agent reports is deleted without approval.

**Cause.** `STATES` in openstack/servers.py lets `shelved` agree with any stopped domain, so the state and its old `shelved_at` stay.
A host cannot tell the two apart, so keeping the state is a guess, and the one that destroys.

**Fix.** A stopped domain is `stopped`, and the report names one that the dump has as shelved or soft-deleted. On a host that has no agent,
a VM in either state is locked and in `ERROR`, which nova's tasks leave alone. A dump's `suspended` stays, and is listed if no saved memory
shows: an agent of 0.3.0 does not report it, and a start would discard it.

**Cost.** A VM that really is shelved on its host reads `SHUTOFF`, and keeps its room until its owner shelves it again.

**Test.** `test_a_vm_that_was_unshelved_and_stopped_keeps_its_disk` in tests/real/cloud/test_stale_states.py. It shortens the setting
to stand for the dump's age. The same happened with 120 s throughout.
Further cases are in tests/openstack/test_kept_from_the_dump.py.
