# A reversible stop takes a guest's hot-plugged volume and card for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** A defined guest had a volume and a card from `virsh attach-device --live`, which is also that command's default. After `plan stop`,
a provision got the volume for a new VM. `plan start` then read done, and the guest ran with neither device. With `--persistent` it keeps both, and the provision is refused.
`resolve --reversible` drafts the same step.

**The promise.** Promise 1: nobody approved a detach or an unplug. docs/queue.md: a stop "removes nothing", and its draft prints `plan start` as the way back.

**Cause.** `_stop` in agent/machines/hypervisor/calls.py saves the running definition only of a transient domain. A defined one falls back to its saved devices,
and `departures.changes` reports the others as `detached`, which frees a volume at once.

**Fix.** Before the power-off, `hot_plugged.save` adds to the saved definition each disk, card, host device, folder and SCSI controller that only the running one has, in one call.
A device that a plan has asked the guest to release stays out, by a note in the running definition. If the saved definition has another image under a disk's name, the stop is refused.
Defining the whole running XML lost: it would drop what was meant for the next boot.

**Cost.** A device that somebody has removed with `--config` alone comes back. Hot-plugged CPUs and memory still end with the stop.

**Test.** tests/real/machines/test_stop_loses_hot_plugged_devices.py, with its control.
