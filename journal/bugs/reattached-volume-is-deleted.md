# A volume that was attached anew is deleted with its VM

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A volume had `delete_on_termination` in the dump, and has since been detached and attached again. After the repair, deleting the VM deletes it.

**Cause.** `Attachments._add` reuses the dump's mapping, and changed only its device and connection.

**Fix.** If the domain shows another device, bus or mode, the flag is cleared, and the report says so. A root volume cannot be detached, and keeps it.
A reattachment in just the same way, or a change of the flag alone, shows on no machine.

**Cost.** A volume whose owner set the flag again is kept too long.

**Test.** `test_a_volume_that_was_attached_anew_outlives_its_vm` in tests/openstack/test_settings_of_the_past.py.

## Still open: under the same device

nova gives a volume the first free device, so this is the usual case. The dump and the export are then the same as for a volume that never left:
Zed's domain has no attachment id, and an RBD watcher has no time. Whatever the repair writes is wrong for one of the two.

**Tried: clearing the flag on every volume but the root.** It saves the volume. But an unchanged cloud then keeps every such volume after its VM is deleted,
and each later repair clears a flag that its owner has set again. The unchanged cases of the test above failed, so it was taken out.

**Not tried.** libvirt's `<source index>` may tell a disk that was plugged in from one that the domain started with. It says nothing after a hard reboot or a move,
or for a volume that was plugged in before the dump.

**What to do.** Before deleting a VM, read `openstack server volume list VM`, and clear the flag of any volume that must stay.

**Test.** `test_so_does_one_that_was_attached_anew_under_the_same_device`, expected to fail.
