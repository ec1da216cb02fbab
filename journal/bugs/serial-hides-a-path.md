# A disk whose serial is some UUID is not joined to the backup's volume at its path

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** The backup has volume `v108` with a `path`, attached to VM 108. The running guest has that very path, with a serial that is a UUID
but no volume's id. The attachment reads `absent`, one of a volume that nobody has reads `live`, and the cloud is `complete`. On real libvirt the store
then granted `v108` to a second VM and exported it. With a `volumes` table, only QEMU's lock on the image stopped that VM from starting. With the serial `DATA104` the join works.

**The promise.** No volume is double-assigned in a complete scope.

**Cause.** `Disk.identify` takes any UUID serial for a volume's id, and nothing compares the row's `source` with the backup's paths then,
even if no storage node or backup has that id.

**Fix.** An id that a source made up must say so. A plain guest's serial is now such an id, unless the image's name has it too. It stands if the backup has
that volume, and otherwise the path joins. The serial may yet be the true id of a newer volume at an old path, so that one is not given out either,
and no export of it is a leftover. A second attachment for the path would have held both as well, but would show as a phantom wherever nothing joins.

**Cost.** Such a newer volume's attachment is listed under the old id until the backup is corrected, as for a disk with no serial. Where the backup has paths,
a provision with a volume that is newer than it scans the attachments once after each change. That was not timed.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_disk_at_a_volumes_path_is_that_volume_whatever_its_serial`.
