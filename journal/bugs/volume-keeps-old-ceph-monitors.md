# A hard reboot ended a VM whose Ceph monitors had been replaced

**Found by** an independent tester (a model). Fixed.

**How it showed.** The VM had been migrated, so its domain named the new monitors. The repair kept the dump's, and QEMU could not start.

**Cause.** A kept attachment's connection was never compared with the domain.

**Fix.** repair/connections.py compares the monitors, the user and the secret's name. If the VM has moved, the domain is the newer, and nova's and cinder's records take its values. Otherwise the VM is locked. `verify` compares them too.

**What lost.** Always taking the domain's. An operator who replaces monitors may edit the records and leave the domains running, and then the dump is the newer.

**Cost.** In that case each such VM is locked.

**Test.** tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
