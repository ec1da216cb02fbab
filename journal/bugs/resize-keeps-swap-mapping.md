# A hard reboot ended a VM that had been resized away from swap

**Found by** an independent tester (a model). Fixed.

**How it showed.** On 2026.2, the reboot destroyed the guest and failed for want of `disk.swap`.

**Cause.** The repair rewrote the flavor and left the mappings, which nova changes at a resize.

**Fix.** The mapping of swap is added, changed or removed as the domain shows, for every VM, since two resizes may lead back to the same flavor. Other swap also counts as a resize.

**Test.** tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
