# After a restore, a power cut credits a lost request's VM to another request

**Found by** an independent tester (a model), part: clients' records under load and faults, seed 51009.

**How it shows.** A request makes a VM, and is lost in a restore or an override. The epoch is advanced, and every host reports. Then a second request names that VM id with
another subnet and size, and is open when every replica stops. Once they are back it is `created`, with an address of a subnet that it did not ask for.
The first, repeated, is `refused` while its VM runs. With no power cut, both get `made-before`.

**The promise.** 5, "`refused` means that the request never makes a VM". And `created` is false.

**Cause.** The cold start sets `job.revived`, and the VM's port puts the job in doubt. `made.next_step` compares the terms only if `is_after_a_loss`, which needs
the job to have been open while the store was rolled back. This one came after the advance, so `made.whole` confirms it, although `job.met_a_vm` says that the VM is older.
`Created.after_a_loss` is false too, so `jobs.ask` refuses the true maker. It is what remains of [an earlier bug](restore-credits-another-request.md).
A new store that finds the VMs of an earlier one does the same, with no restore. That was run once, with its control.

**Test.** `tests/outsider/test_power_cut_credits_another_request.py`, which passes with no power cut.
`tests/ledger/test_older_makers.py` varies the terms and when the VM is reported, and has a new store and an older log. Of its first 13 cases, 11 fail without the fix. The other two are controls.

**Fix.** A power cut loses no order. So if a job that was open at a cold start has ordered no create, or the port has another address than it reserved, a lost history made
that VM (`made.is_unordered`). The job ends as `made-before` if the VM is older than it, has other terms, or was never seen on the host that it names. Otherwise it is `created`,
and `Created.after_a_loss` keeps the true maker from being refused. A VM that this history ordered stays its own, whatever size is reported.

The maker was also refused while the second request was merely open and the VM's host had not reported since the restore. It now gets `history-lost`.
The rules hang on `Ask.heedful`, so a stored log keeps its answers, also for a request that it left open.

**Cost.** A field in `Ask` and in `Job`. After a restore, an open request that named a host is `uncertain` if its VM has only been reported elsewhere. So is a repeat that met its own
VM and was then open through a power cut, as it is without one. Neither needs an operator.

**Not covered,** by the code; it was not run. The second rule counts only hosts that the store knew at the cold start. `State.cold_before_loss` would add those named later, but older
snapshots lack it, so replicas could differ.
