# A volume that was attached anew is deleted with its VM

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A volume had `delete_on_termination` in the dump, and has since been detached and attached again. After the repair, deleting the VM deletes it.

**Cause.** `Attachments._add` reuses the dump's mapping, and changed only its device and connection.

**Fix.** If the domain shows another device, bus or mode, the flag is cleared, and the report says so. A root volume cannot be detached, and keeps it.
A reattachment in just the same way, or a change of the flag alone, shows on no machine.

**Cost.** A volume whose owner set the flag again is kept too long.

**Test.** `test_a_volume_that_was_attached_anew_outlives_its_vm` in tests/openstack/test_settings_of_the_past.py.
