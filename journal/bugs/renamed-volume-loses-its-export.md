# A logical volume that is renamed while in use is given to a second VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM runs on the volume `a`, over tgt. An administrator runs `lvrename` to call it `shop-data`, which the guest does not notice. A
provision with `shop-data` is `created`, and tgt has two logins on one device. The lab has no device mapper, so the test moves the file that stands at
the volume's path, as udev would.

**The promise.** No volume is given out twice. docs/machines.md: "`tgt` reports a volume as exported to whoever is logged in", and what a source
cannot place is a doubt.

**Cause.** tgt keeps the device open, and shows the path under which it opened it. `Targets.read` in agent/machines/storage/tgt.py looks targets up by
each volume's present path, and drops in silence one with a login whose path leads nowhere. The hypervisor still calls the disk `a`.

**Fix.** A volume whose device tgtd has open, though no target has its path, is exported to its own node with `cannot=unexport`, and an export
of it is refused. Doubting all the node's volumes lost: it would miss a new volume under the old name.

**Cost.** Each scan lists tgtd's open files. A renamed volume is in use until its old target is deleted.

**Test.** tests/real/machines/test_renamed_volume_loses_its_export.py, with its control.

**A swap of names.** The agent remembers the inode to which each target's path first led. If the path leads elsewhere while tgtd has that open, both volumes have the target's clients,
and neither is exported or unexported. If both targets are made again between two scans, that lasts until the agent restarts.

**A swap before the agent's start.** tgtadm shows only the old path, and /proc only the new one, and nothing joins a unit to its descriptor. But tgt shows the size that each device had when it was opened.
That was first dismissed, since it also differs after `lvextend`. A swap of unequal volumes, though, makes one seem to have shrunk. Each target with the size of another such volume then counts for both.

**Such a swap between volumes of one size** shows in nothing that tgtadm, lvs or /proc gives. So an export makes an idle target's unit again, with the same settings.
If tgtd still has the volume's device open once the old unit is gone, another target serves it, and the export fails. From then on both read as in use. So no VM is given the other volume's data.

LVM's archive was first dismissed, since it may be off or pruned. But it is on by default, and doubt that is only sometimes possible is better than none.
The agent reads it once. A target whose path has passed from one volume to another since tgtd's start counts for both, until it is deleted. That is needless if it was made after the swap.

That left a swap which the archive lacks, between volumes of one size.

An independent tester (a model) proposed to call a link misnamed if it is younger than its device. But udev replaces the link at the device's events (`node_create_symlink` in its udev-node.c),
as after an extension, so many volumes would be in doubt.

The device mapper counts an event at each renaming (`dm_hash_rename` in the kernel's dm-ioctl.c), which outlasts LVM's archive. But it has no time, and tgt keeps none for a unit. So it cannot tell a swap under running targets from
volumes that were renamed before they were exported, as every one is that cinder has taken over or migrated. All such volumes of one size would read with each other's clients, which is a far likelier wrong answer than the one it would end.

**What ended it.** Only tgtd's memory joins a unit to its descriptor. Reading that was dismissed, as depending on each build's layout. But `struct scsi_lu` in usr/tgtd.h has long begun with the descriptor, the size, the unit's number, the path and its list links,
and a reading can be checked. The path, number and size must be what tgtadm shows, the list must point back at the record, and the descriptor must be open. Another layout gives no answer, never a wrong one.
The agent searches the heap once, and again when a unit appears. Each scan then reads its records afresh (agent/machines/storage/tgt_units.py). Each volume has exactly its own clients, and the guesses from sizes and LVM's archive were deleted.

**With no answer,** as where root may not read another's memory, the agent follows inodes as above. Of targets that are older than it, those whose paths are younger than tgtd may have swapped.
If there are two, and one has a client, each is in use by no known client and takes no export, until its target is deleted.

**Tests.** The lab's test has a real tgtd, and tests/machines/test_easily_misread.py one whose memory is closed.
