# A lost request misjudges its VM once that has another port

**Fixed.** A repeat waits for every hypervisor, and only an older port or another request's shows that a VM is not its own. The test passes.

**Found by** an independent tester (a model), by reading the rules of [eras](../eras.md), and shown on real processes. Open.

**How it shows.** A request makes a VM. Its owner replaces the VM's port with one in another subnet. The first host's agent restarts, and the store is
restored from before the request. After `epoch advance` the request is repeated.

| Request | The VM is | Answer | Against |
| --- | --- | --- | --- |
| A chosen id, with a derived VM id | On a silent host, outside the first subnet's reach | `created`. The VM now runs on two hosts | Promise 5, and "one that you chose never doubles a living VM" |
| An id with an era, with a named VM | On its first host, which answers | `lapsed` | "It has no VM". A caller who then asks under a new VM id has two |

With no restart of the agent, neither showed in one run.

**Cause.** Both rules assume that a VM keeps its first port. `repeats._unanswered` takes a roll call of the subnet's reach as proof that there is no VM, though it
proves only that there is no port. `made.is_anothers` takes a named VM with other ports for another's, even if no request made those ports.

**What might end it.** For the first, a grant of a chosen id would wait for every hypervisor after a cold start. For the second, only a port that
another request made would show a named VM to be another's, as is so for a derived id. Both cost doubt, and neither was tried.

**Tests.** The first two in `tests/outsider/test_lost_vm_has_changed.py`, which are expected to fail.
