# A VM with a volume no longer boots from its template's disk

**Found by** an independent tester (a model). Fixed.

**How it showed.** A template has `<boot dev='hd'/>` and a read-only system disk as `vda`. With `--volume`, the provision answers `created`, and the firmware stops at
"No bootable device". Without the volume it boots, and so it does at 10e35fd7 with one.

**Promise.** A template may have read-only disks (docs/provisioning.md). That page does not list them among what a VM boots from, so this is a regression more than a broken promise.

**Cause.** For `hd`, `boot._candidates` puts the VM's own disks before the template's, and `set_order` takes only the first. The system disk gets no place in the order.

**Fix.** If the template says `hd` and has the first disk of a bus itself, such as `vda`, that comes before a volume, as it does to libvirt. A root disk still comes first.
In any other case the template's first disk is tried last. Putting it second lost: a data volume with a partition table would stop the firmware, and so would a FAT seed before the network.

**Cost.** A seed that is `vda`, in a template that says `hd`, is tried before a boot volume. Make it `vdb` or a CD.

**Test.** tests/real/machines/test_templates_system_disk.py
