# After a restore, a repeated request makes its VM a second time

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Copy the store, run `provision --request order-77` in a subnet with a registrar, restore the copy, and run `epoch advance`. The
VM's host is silent. The same command answers `created` again, on another host, so two machines run one VM id with one port and MAC.

[The known issue](restore-refuses-made-vm.md) says that such a repeat is `refused`. That holds only where the silent host blocks the subnet.

**The promise.** 5, no VM id is given out twice, which holds through a restore once an agent has noticed. docs/cli.md: with `--request` "it makes one
VM however often you run it". Request ids may be lost, but here the store has the evidence: the registrar binds the port that only this VM id makes.

**Cause.** The id looks random, so `_prove_vm_id` asks nobody. `check_vm_id` and `made.has_trace` look for the port among ports, and not among
bindings. `_namer` passes over a binding to the job's own port, as one left by an earlier try, although this job has made none.

**Fix.** A binding to the job's own port that came in a registrar's baseline, or before the last cold start, may be that of a VM which a lost history
made (`control/inherited.py`). Such a job is granted only once every hypervisor has answered. While one is silent it ends as `uncertain`, with
`history-lost`. Only what the leader proposes has changed, so an older log keeps its answers. A create in a subnet with a registrar always binds
first, and one without waits for every host in its reach.

**Cost.** One look-up for each request. The same befalls a VM id whose earlier request made only such a binding, while a hypervisor is silent.

**Not kept.** The same check in `proofs._prove_vm_id`. It changed what a stored `Reserve` means, and could answer `refused` while the VM ran.

**Tests.** `tests/outsider/test_restored_store_makes_a_vm_again.py`. `tests/ledger/test_lost_history.py` has a store that never heard from the host,
and a binding that is in the copy.
