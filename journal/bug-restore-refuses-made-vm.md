# After a restore, a request that made a VM is `refused`

**Found by** an independent tester (a model), part: the operator's tools.

**How it shows.** Copy the store, provision with `--request order-77`, restore the copy and run `epoch advance`. The same command
now answers `refused`: "vm-exists ... Nothing was created. Next: Choose another id", while its own VM reads `live`. A caller who lost
the first answer in the outage follows that advice, and has two VMs. The same follows an override that loses the request.

**The promise.** 5, "`refused` means that the request never makes a VM", which docs/promises.md says holds through a restore.
That page also says that request ids are lost, but not that a lost one gets a false answer.

**Cause.** Only a job that was in the copy is checked against `made.has_trace`. For a new job the VM is just one that exists,
although it has the port that only a request to Rollcall for this VM id makes. `uncertain` or `created` would be true.

**Test.** `tests/outsider/test_restored_store_refuses_made_vm.py`.

**Fix.** A request that would be refused while its VM and that port are reported, and the store has no record of making them, ends as
`uncertain` with the code `made-before`. `created` was not chosen, since nothing shows that it was this request, or these terms.

**Cost.** Another request that names such a VM's id is also `uncertain`, where it was `refused`. It makes nothing either way.

A repeat that is refused before the VM's host has reported, as while the store is `rolled-back`, is still `refused`. The store cannot
tell it from a new request, which it must be able to refuse.
