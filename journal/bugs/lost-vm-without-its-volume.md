# A lost request stays `uncertain` once its volume is detached

**Found by** an independent tester (a model), by reading the rules of [eras](../eras.md), and shown on real processes. Open.

**How it shows.** A request makes a VM with a volume, which its owner then detaches. The host's agent restarts, and the store is restored from before the request.
Every host answers, and the VM runs with the request's own port. Yet a repeat is `uncertain`, with `vm-may-exist` and the advice "If it is half made, delete it".
The VM is sound, so do not.

**Cause.** `made.whole` needs a row of the attachment, present or ended. Only the lost history and the agent's memory had one.

**What might end it.** A create that broke off before its volume can look the same, so the doubt may be right where a machine cannot say that a VM has been started.
Where it can, a running VM with the request's port shows that the create ended. The advice could say that the VM may have been changed since.

**Tests.** In `tests/outsider/test_lost_vm_has_changed.py`, `test_a_request_is_created_although_its_volume_was_detached_since` is expected to fail.
