# A request lapses though a forgotten create may yet make its VM

**Found by** an independent tester (a model). Open.

**How it shows.** A hypervisor's script has queued a create, which ends uncertain. The store is restored from before it, and that agent loses `state` and `credentials`.
The queue asks for `rollcall abandon HOST`, but a repeat is told `lapsed`, and a new request with the same UUID is granted on another host. The queued create then lands, and the VM runs on two hosts.

**Promise.** A request that is told `lapsed` makes no VM, and no VM id is given twice.

**Cause.** `repeats._may_yet_be_made` and `proofs._prove_vm_id` never ask `forgotten.creator`.

**An attempt that is not merged.** Each of the two returned an obstacle that names `abandon HOST` while there was such a host. On real processes the repeat then stayed `uncertain`, and the UUID was refused.
But every open request of an ended era, and every caller's UUID, then waits for the operator, in all subnets. The simulator's operator gives that word only after it has waited for progress, so seed 102 of `restores` failed that check.
The operator must speak earlier there, and tests/sim/needless.py must learn this ground. Time ran out before those checks could be replaced and read. Nothing speaks against the fix itself.

**Meanwhile.** While the queue names a forgetful hypervisor, check it for queued work before you trust `lapsed` or use a VM's id again.

**Test.** An expected failure in tests/sim/test_no_action_is_forgotten.py, for the request and for the id.
