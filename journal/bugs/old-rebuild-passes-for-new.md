# The repair locks or alters a VM that was rebuilt for another disk bus before the dump

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair.

**How it shows.** A VM is made from a plain image and rebuilt from one with `hw_disk_bus=scsi`. Then the dump is taken, and nothing changes.
If the image also asks for a guest agent, the repair locks the VM and puts it in `ERROR`: "not restored: devices/channel". Either way it overwrites
`image_hw_disk_bus` with `virtio`, so the next volume is attached as virtio, and no longer as SCSI.

**Promise.** docs/openstack.md locks only "a new or changed" VM for an element that Rollcall does not know. This one's record was right.

**Cause.** nova Zed keeps the root disk's bus in that disk's own mapping, which a rebuild leaves as it is. The root stays on virtio, and the image's property
governs only further disks. `instances.changed_hardware` compared the root's bus with the property, and `Servers._correct` took the difference for a rebuild.

**Fix.** The bus is not compared if the VM keeps its image and the root's own mapping names the bus that the domain has.

**Cost.** None measured. A VM that was unshelved before the dump [passed for a rebuilt one too](old-unshelving-locks.md).

**Test.** tests/real/cloud/test_unchanged_hardware.py, `plain-to-tools` and `plain-to-scsi`, and `test_a_root_keeps_the_bus_of_its_mapping`
in tests/openstack/test_hardware_that_stays.py.
