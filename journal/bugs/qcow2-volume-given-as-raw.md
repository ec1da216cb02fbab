# A qcow2 volume is given to a new VM as a raw disk

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** With `protocol = "file"`, `provision --volume` answered `created` on real libvirt. The volume was a qcow2 file, and the domain
had it with `type='raw'`. Such a guest sees the container and not its data, and what it writes lands on qcow2's own tables.

**The promise.** docs/machines.md says that a new VM boots from its volume. It does not say that volumes must be raw, and no setting gives a format.

**Cause.** `template._add_disk` always writes `raw`.

**Test.** `tests/machines/test_volume_format.py`.
