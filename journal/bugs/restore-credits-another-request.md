# After a restore, a refused request reads `created`, and the one that made the VM reads `refused`

**Found by** an independent tester (a model), part: the record of clients under faults.

**How it shows.** A request is open when the store is copied, and is then refused, because its subnet's registrar is silent. The client asks for the
same VM id in another subnet, under a new request id, and that is `created`. The copy is restored, an agent objects, and the operator runs
`epoch advance`. Every host answers. Now the second request, repeated, is `refused` ("vm-exists ... Nothing was created. Choose another id") while
its VM runs. The first is `created`, with an address of a subnet that it did not ask for, and `audit` says so too.

**The promise.** 5, "`refused` means that the request never makes a VM", which holds through a restore. docs/api.md has `made-before` for this.
The store has the evidence: the VM's address is not in the open request's subnet.

**Cause.** `made.whole` takes any VM with the job's id and port for the job's own. For a revived job it compares the host, address and volume only
if the request named them, and never the subnet, size, name or project. `jobs.confirm` then stores the VM under the first request's terms, and
`jobs.ask` refuses the second because `request.vm in state.created`. By the code, `ask` also refuses it while the first job is still open, even
when the store is `rolled-back`: that refusal is made in the ledger, and so passes by `Planner._allowing_for_a_loss`.

**Test.** `tests/outsider/test_restore_credits_another_request.py`.
The last three tests of `tests/ledger/test_lost_history.py` vary the terms, and have a power cut and an older log.

**Fix.** A request that was open in a copy ends as `made-before` if the VM with its id has an address, but was never reported with its size, labels, subnet and
address. If the VM does fit, the request is `created`, but other terms could fit too. So another request for that VM id gets `history-lost` in place of `vm-exists`,
as it does while the first is still open. The rules hang on `Ask.wary`, so a log of 0.4.0 keeps its answers, also for a request that it left open.

**Not chosen.** Comparing the terms after every cold start. A source may report another size than was asked for, and a mere power cut would then cost a `created`.

**Cost.** After a restore, an open request whose VM was resized or renamed since is `uncertain`. So is a request that names the VM id of one that was open at a
cold start and has not ended. Neither needs an operator.
