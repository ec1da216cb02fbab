# A built VM whose disk is pointed at another volume does not hold that volume

**Found by** an independent tester (a model). Fixed.

**How it showed.** Rollcall builds a VM with the volume `old`. While it is stopped, its disk is pointed at `fast/volume-new`, in another pool, and
keeps its serial. `reserve` with the volume `new` is then `reserved` for another VM. With the serial removed, it is refused.

**The promise.** No volume is given out twice. docs/machines.md: a VM holds each volume that it reaches.

**Cause.** `_add_attachments` in agent/machines/hypervisor/rows.py repeats the ordered row for a disk with the ordered serial, and skips the
`alias_of` row that any other VM gets for its image. Only an image under `volumes.source` is still held, as one of the host's `bases`.

**Fix.** If a built VM's disk is not where `volumes.source` puts a volume, the ids in its image's name are held among the host's `bases`.
A further attachment lost, since a built VM's rows must stay as they were ordered.

**Cost.** The former volume stays attached until the serial is removed.

**Test.** tests/real/machines/test_built_vms_disk_changes_its_image.py, with its control.
