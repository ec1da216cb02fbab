# A volume on an iSCSI target that is open to anyone could never be used again once it was detached

**Found by** an independent tester (a model), part: machines.

**How it showed.** After `plan detach`, the volume was refused as exported to its own storage node. Neither the queue nor
`plan leftovers` offered anything.

**Cause.** With nobody logged in, the source names the node itself as the client of such a target. Only an export to a hypervisor
could be a leftover.

**Fix.** Any hypervisor may be that export's user. It is left over once all of them have answered without the volume, and they answer
again before the step.

**Test.** `test_a_target_that_is_open_to_all_is_left_over_if_no_hypervisor_has_its_volume` in `tests/ledger/test_grounds.py`.

**Cost.** None. The `unexport` that follows such a detach still fails, since the row that it signed has changed its client;
`plan leftovers` then ends it.
