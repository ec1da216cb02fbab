# After a restore, a power cut credits a lost request's VM to another request

**Found by** an independent tester (a model), part: clients' records under load and faults, seed 51009.

**How it shows.** A request makes a VM, and is lost in a restore or an override. The epoch is advanced, and every host reports. Then a second request names that VM id with
another subnet and size, and is open when every replica stops. Once they are back it is `created`, with an address of a subnet that it did not ask for.
The first, repeated, is `refused` while its VM runs. With no power cut, both get `made-before`.

**The promise.** 5, "`refused` means that the request never makes a VM". And `created` is false.

**Cause.** The cold start sets `job.revived`, and the VM's port puts the job in doubt. `made.next_step` compares the terms only if `is_after_a_loss`, which needs
the job to have been open while the store was rolled back. This one came after the advance, so `made.whole` confirms it, although `job.met_a_vm` says that the VM is older.
`Created.after_a_loss` is false too, so `jobs.ask` refuses the true maker. It is what remains of [an earlier bug](bug-restore-credits-another-request.md).
A new store that finds the VMs of an earlier one does the same, with no restore. That was run once, with its control.

**Test.** `tests/outsider/test_power_cut_credits_another_request.py`, which passes with no power cut.
