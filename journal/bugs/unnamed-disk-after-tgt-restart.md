# After tgtd restarts, a running guest's volume is given to a second VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A running plain guest has the logical volume `volume-a` through a target with a name of the site's own. The volume is refused. tgtd
is killed and started again, and so has no targets. A provision with that volume is now `created`. When the site puts its target back, the first guest
logs in again, and tgt shows two writers.

**The promise.** No volume is given out twice. docs/machines.md: a disk that could be a volume makes the VM or its host unsure, and "what that might
hide reads unknown". A fault may cost time, never a right answer.

**Cause.** `Disk.shows_at_storage` is true for iSCSI, so `_doubts_of_disks` doubts only the VM. `may_have_volume` in replica/rules/verdicts/unsure.py
counts such a VM only against a volume whose `exports` is `unlisted`. But tgt's are `volatile`, for this very reason. By reading, RBD's `open-only` is
the same, once a guest's watch has lapsed or if it has opened the image read-only.

**Fix.** A VM that is unsure of its attachments counts against every `volatile` volume, and against an RBD image that one of its disks names.
The tester's exception, for a host that some export names, lost: that export may be another volume's.

**Cost.** No volume of tgt's is given out until each such disk is named, by `volumes.source`, `plain_disks` or the backup.

**Test.** tests/real/machines/test_unnamed_disk_after_tgt_restart.py, with its control. tests/machines/test_names_that_mislead.py has further shapes.
