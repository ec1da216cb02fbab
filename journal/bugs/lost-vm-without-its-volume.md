# A lost request stays `uncertain` once its volume is detached

**Found by** an independent tester (a model), by reading the rules of [eras](../eras.md), and shown on real processes. Fixed.

**How it shows.** A request makes a VM with a volume, which its owner then detaches. The host's agent restarts, and the store is restored from before the request.
Every host answers, and the VM runs with the request's own port. Yet a repeat is `uncertain`, with `vm-may-exist` and the advice "If it is half made, delete it".
The VM is sound, so do not.

**Cause.** `made.whole` needs a row of the attachment, present or ended. Only the lost history and the agent's memory had one.

**What ended it.** On a host that says `starts=last`, as libvirt does, [a marked VM](../marked-vms.md) that has run is `created`.
On any other, a create that broke off before its volume gives the very same reports, so `uncertain` is right. The advice no longer says to delete the VM.

**Tests.** `tests/ledger/test_marked_vms.py`, and the last in `tests/outsider/test_lost_vm_has_changed.py`.
