# After the repair, a live migration corrupts the disk of a VM that was rebuilt since the dump

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A tenant rebuilds a VM from another image after the dump. The repair keeps the old image in its record, and leaves it
`ACTIVE` and unlocked. The report says "keeps image …", and names no danger. An administrator then live-migrates it to a host that has not
cached the new image. The migration completes, and every block that the guest has not itself written now comes from the **old** image.

The destination's image cache is wrong too. A later VM that boots there from the new image gets the old one's contents. By reading, that holds for any project,
even if the old image is private.

**Promise.** Nothing live is changed without an operator's signature. docs/openstack.md: plain VMs are restored exactly, and any other is locked.

**Cause.** `Servers._correct` sees `has_other_image`, only notes it, and keeps `image_ref`. With nova's default qcow2 disks, a block migration
copies only the overlay. nova's `_create_images_and_backing` fills the base file, whose name comes from the disk, with `instance.image_ref`.

**Fix.** Agents report the `base` of each of nova's disks. nova names that file after the SHA-1 of the image's id, so the repair
writes whichever image of the dump or of any domain fits it: to `image_ref`, `image_base_image_ref` and the request spec.
That also gives a newer VM that was unshelved its image, where it had got its deleted snapshot.
If the domain and the record differ and no image fits, or an older agent names no base, the VM is locked and in `ERROR`.

**Cost.** Some 50 bytes in each VM's row. With an older agent, a rebuilt or unshelved VM with a local disk is locked until the agent is upgraded.

**What no machine tells.** A disk in RBD, in LVM or in a raw file shows no base, nor does a stopped VM's on a file server. A rebuild and an unshelving then
look alike. The record keeps its image and the report names both. By reading, no move fills such a disk from the image, but a rescue or an evacuation may use it.
To lock them all would lock every VM on Ceph that was ever unshelved and not restarted since. So only one whose domain nova wrote after the dump's `launched_at`
is locked, and not put in `ERROR`: it has changed since the dump. One that names the snapshot under which the dump has it shelved is not.
The cost is a needless lock on a VM that was both shelved and unshelved since. The test is in tests/openstack/test_former_image.py.

**Test.** tests/real/cloud/test_five_days.py, and tests/openstack/test_as_it_runs.py.
Unshelved VMs are also in tests/real/cloud/test_unchanged_hardware.py.
