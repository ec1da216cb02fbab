# A volume that a stopped VM has as a SCSI host device is given out

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A stopped VM has an iSCSI volume as `<hostdev type='scsi'>`, and tgt has no target for it, as after
its restart. The volume is given to a second VM. No host is unsure. This breaks promise 5.

**Cause.** `domain.parse` reads only `devices/disk`, and a `hostdev` raises no doubt.

**Test.** tests/real/machines/test_tgt_corners.py, with `-k test_a_stopped_vm_keeps`. With `ROLLCALL_CONTROL=1` it
leaves out the trigger, and passes.

**Fix.** A SCSI host device is a further disk with the role `host-device`. The cost: one that sits on an adapter of the
host's has no name, so while its VM is stopped it blocks volumes, as any nameless disk does.
