# The repair locked an unchanged VM that had been unshelved before the dump

**Found by** a developer (a model), by reading, while fixing [a VM that was rebuilt before the dump](old-rebuild-passes-for-new.md). It was reproduced on the sample dump only.

**How it showed.** The VM has an element that Rollcall does not know, such as a guest agent's channel, and nothing has changed. The repair locked it.

**Cause.** Its domain names the snapshot from which it was unshelved, so it passed for rebuilt, and a rebuilt VM's every element must be understood.

**Fix.** Those elements are not judged if the domain is no newer than the launch in the dump, its disk shows no other image, and its hardware is as recorded.

**A first attempt** did not count such a VM as rebuilt at all. Two tests failed, which stand for a rebuild by another image in the domain and leave its time alone.

**Test.** `test_an_unchanged_vm_with_a_guest_agent_is_not_locked` in tests/openstack/test_hardware_that_stays.py. Its unshelved case failed before.

**Cost.** None measured.

## Its image properties

**How it showed.** An unshelved VM lost the properties that its domain does not show, such as `os_secure_boot=optional` on a host without secure boot, or a watchdog that its flavor
overrules. Its `os_type` was cleared too. It runs as before, but would be built differently on another host or flavor. A developer (a model) showed it on the sample dump.

**Fix.** With its hardware as recorded, a VM keeps them if its disk rests on the recorded image, its domain names the snapshot that the dump has it shelved to,
or its domain is no newer than the dump's launch and no rebuild was under way. The test of a rebuild on a raw disk now gives its domain a later time, as nova does.

**Cost.** A VM that was rebuilt from its own image after that image's properties changed, and then unshelved, keeps the former ones. So does one that was only rebuilt.

**Shelved and unshelved since the dump,** a VM on a raw, LVM or RBD disk looks just like a rebuilt one. Removing its properties harmed the one, and keeping them the other:
a rebuilt VM keeps `os_secure_boot=required`, and its hard reboot fails. The repair now removes them only if the domain lacks one that nova must build or fail, such as that
or a TPM, which proves a rebuild. Otherwise it keeps them, puts the VM in `ERROR` and names them. The VM was locked anyway, since its image is in doubt.

**Test.** `test_an_unshelved_vm_keeps_the_properties_that_its_domain_does_not_show` in tests/openstack/test_former_image.py.
