# A stopped VM's volume is given out if its id goes on after a UUID

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A stopped VM has the RBD image `volume-UUID-restored`, such as a copy, with no serial. The volume
`UUID-restored` is given to a second VM, and both then have it open. The VM reads as attached to `UUID`, which it does
not use. This breaks promise 5.

**Cause.** `disks.volumes_in` matches `volume-UUID` with anything after it, and `Disk.stored_as` prefers that to the
whole name. Storage takes the whole rest of the name as the id.

**Test.** tests/real/machines/test_image_with_a_suffix.py. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and
passes.

**Fix.** An RBD image's id is the whole rest of its name, as on storage. An iSCSI or block disk with no UUID as its
serial holds both ids. A first attempt took the longer id alone for every disk, and [gave out a volume whose partition
was in use](partition-taken-for-a-volume.md), which has the cost.
