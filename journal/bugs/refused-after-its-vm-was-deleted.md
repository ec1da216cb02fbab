# A lost request is refused, though the store has seen the VM that it made

**Fixed.** Before any refusal, the leader looks for the request's whole VM, also among rows that have ended. The test passes.

**Found by** an independent tester (a model) under load, with seed 9108. Open.

**How it shows.** A request with a chosen id makes a VM. The store is restored from before that, and hears of the VM and its port. The VM is then deleted.
Once it reads `absent`, a repeat is `refused` with `vm-exists` and "Nothing was created". Promise 5 says that a refused request never makes a VM.
An id with an era is `created`. In the load, so was the chosen id while the VM still read `unknown`.

**Cause.** `Placement._look_at` asks `made.whole` only while the request may have a living VM. Once the VM is proven gone, `check_vm_id` refuses the request
for the ended rows of its own VM.

**A wrong guess.** The load had also released the VM's address, and the first test blamed that. Its control failed too.

**Tests.** `tests/outsider/test_refused_after_its_vm_was_deleted.py` is expected to fail.
