# A volume is given out if a stopped VM has one of its partitions

**Found by** an independent tester (a model), part: recent changes to the real sources.

**How it shows.** A stopped VM's disk is `/dev/mapper/cinder--volumes-volume--UUID-part1`, with no serial. kpartx and udev give
partitions such names, also under `/dev/rbd` and `/dev/disk/by-id`. The VM reads as attached to `UUID-part1`, which no storage
has, and the volume `UUID` is given to a second VM. This breaks promise 5. Before the fix in
[image-with-a-suffix.md](image-with-a-suffix.md) it was refused.

Likewise, a guest started without libvirt, with `-drive file=…/volume-UUID,id=volume-UUID-drive`, has a second live attachment,
to `UUID-drive`.

**Cause.** `disks.volumes_in` takes every word after the UUID, but for `-lun-N`, as part of the id. The disk then has a name, so
nothing is in doubt, although no storage knows that name.

**Test.** tests/real/machines/test_hidden_by_new_rules.py. The lab has no device mapper, so the first VM is only defined.
With `ROLLCALL_CONTROL=1` it has the whole device, and the test passes.

**Fix.** `volumes_in` gives the bare UUID again, so that is always held. An iSCSI or block disk whose name goes on,
other than with `-lun-N` or `-partN`, holds the longer id too. The cost: a copy named so reads as a second user of its
original.
