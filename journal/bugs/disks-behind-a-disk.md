# A volume that a VM held in a less usual place was given to a second VM

**Found by** an independent tester (a model), parts: field, machines.

**How it showed.** A volume under a snapshot's overlay, the target of a block copy, a logical volume named as `/dev/mapper/...`, and a disk or card
that only a running VM's saved definition had. Each read `absent` in a `complete` cloud, and a provision got it.

**Cause.** `domain.parse` read each disk's top `<source>`, `Watch` read only the live XML, and `volume-UUID` was matched with single hyphens
only. What was not read counted as nothing.

**Fix.** A domain has `further_disks`, each with a role, and `next_nics`. They give attachments whose `features` name the role, so the repair
does not take one for a disk to restore, and held addresses. A backing store is `shareable`, since clones rest on one image. One that
matches no volume makes the VM unsure, like any such disk. `disks.volumes_in` undoes the device mapper's doubled hyphens, for
libvirt's guests and stray ones alike.

The first version doubted every nameless backing store. That would have made each stopped CloudStack VM block the cloud, since its
volume rests on a template. So a nameless base counts only under a disk that is not itself a volume, and never under nova's disks.

**Test.** tests/machines/test_unread.py, and on real libvirt `test_a_disk_in_the_saved_definition_is_attached` in tests/real/machines/test_definitions.py.

**Cost.** One more `XMLDesc` call for each running domain in each scan; not measured. A VM whose local overlay rests on an unnamed image on shared
storage is now unsure. A chain that libvirt does not list, as for a stopped VM that has never run, is still not seen.
