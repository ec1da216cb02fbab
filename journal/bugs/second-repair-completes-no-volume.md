# A silent host's newer volume never gets its kind, nor its snapshot an owner

**Found by** an independent tester (a model). Fixed.

**How it shows.** A VM on a host that is silent at the first repair has a volume that is newer than the dump. After the second repair the volume has its owner,
but a shared one is single-attach, a root is not bootable, and its snapshots belong to no project. With the host in reach at the first repair, kind and owner are right.

**The promise.** docs/openstack.md: a second repair lifts what was withheld for a host that has since reported, and volumes and their newer snapshots are restored.

**Cause.** In `repair/volumes.py`, only `_add` sets `multiattach` and `bootable`, and the later correction of the owner leaves out the snapshots.

**Fix.** `Volumes._complete` gives the owner to the snapshots too, and marks a root bootable. [The kind](repair-makes-a-volume-multi-attach.md) is compared in every repair.

**Cost.** One more statement for each such volume that has snapshots.

**Tests.** tests/openstack/test_kinds_and_marks.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
