# A plan could remove a VM's last copy for good

**Found by** a review of the manual's limits, by a model.

**How it shows.** `resolve vm` deletes one of two copies. The store proves by a roll call that the other stands, but that one may go between the call and the action.
No disk is lost. But the definition was, with the VM's devices, MACs and snapshots, and its database is gone too.

**Fix.** No message can close that gap, so the step can be undone instead. Before libvirt's source powers a VM off, it syncs its definition, and those of its snapshots and
checkpoints, to `deleted-1/UUID` in the agent's state folder. If that fails, nothing is deleted. `virsh define` and `virsh start` bring the VM back.

**Rejected: only stopping the copy.** A stopped copy is still a conflict, so the cloud would not become `complete`. Were it exempt, an autostart or an old controller could
start it on the disks of the copy that was kept.

**What stays.** The guest's memory is lost, a suspended one's too, and so is the DHCP entry of a VM that Rollcall made on a libvirt network. What an `exec` script's `delete` keeps is up to that script.

**Cost.** A few kilobytes for each deleted VM, until somebody removes them.

**Test.** `test_a_delete_can_be_undone` in tests/real/machines/test_delete_keeps_the_tpm.py.
