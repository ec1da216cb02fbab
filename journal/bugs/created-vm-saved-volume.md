# A suspended VM that Rollcall made loses a volume that was attached live

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A volume is attached to a VM that Rollcall made with `--live` alone, and the VM is suspended with
`managedsave`. The volume is given to a second VM. After `virsh start`, Ceph shows two clients with it open. This breaks
promise 5.

**Cause.** `rows._add_created_vm` reports only `domain.disks`, where `_add_vm` adds `domain.dormant`. See also
[the serial](created-vm-serial.md). `_doubts_of_disks` never doubts such a VM either, which was not tried.

**Test.** tests/real/machines/test_created_vms_later.py, with `-k test_a_suspended_vm_that_rollcall_made`. With
`ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** The cause was a second, shorter copy of the code for attachments. `_add_attachments` now serves every VM, and
only a volume that was ordered keeps its ordered row. A created VM is doubted as any other is. The cost: one that has
gained a nameless disk and is stopped now blocks volumes, as other VMs do.
