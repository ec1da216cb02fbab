# After a restore and a true `attest`, a repeated request makes its VM a second time

**Found by** an independent tester (a model), part: the record of clients under faults.

**How it shows.** Copy the store, and run `provision --request order-77` in a subnet with no registrar. The VM's host goes off. Restore the copy; an agent
objects; run `epoch advance`, and `attest` the host, as the refusal's next step advises. The same command now answers `created` on another host. When
the first host returns, two machines have one VM id, with one port and MAC. There is no race, and every word of the operator was true.

**The promise.** 5, no VM id is given out twice. docs/evidence.md says that `attest` "does only one thing: it lets addresses that nothing names be given
out", and that a host that is off keeps its VMs. docs/promises.md says of a lost request that is repeated only that it may stay `uncertain`.

**Cause.** [The earlier fix](restored-store-makes-a-vm-again.md) relies on a subnet with no registrar waiting for every host in its reach, which the
`attested` proof does not. `_prove_vm_id` asks nobody about a random id. `made.unheard_since_a_loss` names the host, but the planner applies it only to
refusals. Nothing tells this request from a new one.

**Fix.** In a subnet with no registrar, or whose registrar is retired, a request ends as `history-lost` while a hypervisor in its reach has not reported since a
cold start that an advance followed (`inherited.unheard_in_reach`). That holds under `attest` and under a seal. A subnet that was added after that advance is exempt,
since `subnet add` is the operator's word that nothing has used it. Only what is proposed has changed, so a stored log keeps its answers.

**Not chosen.** To do so only once an agent has objected. An operator is advised to advance at once, and after that none can object.

**Cost.** If a hypervisor is dark through a restore or a power cut, and then an advance, `attest` no longer reopens such subnets in its reach, although their scopes read
as they did. That takes the host's return, `retire`, or a new range. The store has the same log in both cases, and a repeat has the bytes of a new request.

**Tests.** `tests/outsider/test_attested_host_vm_made_again.py`. In `tests/ledger/test_lost_history.py`, `test_nor_while_a_host_that_may_have_its_vm_is_attested` and the
four after it.
