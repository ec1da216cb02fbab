# A request that is repeated while a restored store starts makes its VM a second time

**Found by** an independent tester (a model), part: the record of clients under faults.

**How it shows.** As in [the earlier bug](restored-store-makes-a-vm-again.md): a request made a VM in a subnet with a registrar, the store is restored
from an older copy, and the VM's host is silent. But the client keeps repeating the request, so that it reaches a replica that has loaded its
snapshot and has no quorum yet. The operator runs `epoch advance` before an agent has connected, as the README advises. The store then makes the VM
again on another host, and answers `created`. Two machines run one VM id, with one port and MAC. A repeat that comes once there is a quorum gets
`history-lost`.

**The promise.** 5, no VM id is given out twice. docs/api.md: `history-lost` if "a request that the store does not know has bound its port, and a
hypervisor is silent". The registrar reports that binding before the second create is ordered.

**Cause.** `Placement.choose` works from the replica's memory, which here is the snapshot: settled, not awaiting anyone, and with no such binding.
Its `Choice` is logged after the cold start, so the job is not `revived`, and `order._advance` leaves `state.choices` alone. `jobs.try_choices` then
reserves in the ledger itself. Only `choose` and the planner ask `inherited.possible_holders`, since the check in `proofs._prove_vm_id` was taken out.

**Test.** `tests/outsider/test_early_repeat_makes_a_vm_again.py`.
`test_nor_by_a_choice_that_a_replica_made_from_the_copy` in `tests/ledger/test_lost_history.py` gets `created` without the fix.

**Fix.** An `Ask` says how far its replica had applied the log (`chosen_at`). A choice from before the last cold start is dropped, and the planner places the request.
That also covers the other checks that only the chooser makes, such as a disputed rack. An entry of 0.4.0 lacks the field, and keeps its meaning.

**Cost.** One more commit for a request that arrives while the store starts, and a few bytes in each `Ask`.
