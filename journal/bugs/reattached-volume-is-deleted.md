# A volume that was attached anew is deleted with its VM

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A volume had `delete_on_termination` in the dump, and has since been detached and attached again. After the repair, deleting the VM deletes it.

**Cause.** `Attachments._add` reuses the dump's mapping, and changed only its device and connection.

**Fix.** If the domain shows another device, bus or mode, the flag is cleared, and the report says so. A root volume cannot be detached, and keeps it.
A reattachment in just the same way, or a change of the flag alone, shows on no machine.

**Cost.** A volume whose owner set the flag again is kept too long.

**Test.** `test_a_volume_that_was_attached_anew_outlives_its_vm` in tests/openstack/test_settings_of_the_past.py.

## Under the same device

nova gives a volume the first free device, so this is the usual case. The dump and the export are then the same as for a volume that never left:
Zed's domain has no attachment id, and an RBD watcher has no time. Whatever the repair writes is wrong for one of the two.

**Tried: clearing the flag on every volume but the root.** An unchanged cloud then keeps every such volume after its VM is deleted,
and each later repair cleared a flag that its owner had set again. It was taken out, which was the wrong choice: one mistake costs space, and the other data.

**Fix.** The first repair of a loss clears the flag on every volume, and writes the SQL that sets it again. See [safe by default](../safe-by-default.md).

**Test.** `test_so_does_one_that_was_attached_anew_under_the_same_device`, and tests/openstack/test_policy.py.
