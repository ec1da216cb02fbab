# nova-compute for ironic took its controller out of the backup

**Found by** an independent tester (a model). Fixed.

**How it showed.** That service ran under the controller's own name. The host was left out with all four of its volumes, and the cloud read `complete` while it was silent.

**Cause.** The conversion removed hosts that run no QEMU by name, after it had gathered their roles.

**Fix.** They only lose the role of hypervisor. That has a second half: the repair took any host with an agent to be in sight, and would have judged the bare-metal instances as missing from it.

**Tests.** `test_a_controller_that_also_drives_bare_metal_loses_only_that_role` in tests/openstack/test_convert.py.
