# The block device under a stopped VM's overlay is taken for a template

**Found by** an independent tester (a model), part: recent changes to the real sources.

**How it shows.** A stopped VM has a local qcow2 file with a UUID as its serial. Its base is an iSCSI unit under
`/dev/disk/by-path`, of the volume `data`. That volume is given to a second VM, which can then overwrite the base. This breaks
promise 5. Before stopped VMs' templates were excused, the host was unsure and the request was refused.

**Cause.** `overlays.bases` drops a base if the top has a name and the base has none (`Disk.is_template_of`). Only an RBD name is
known to be no volume's when it is not recognised. A device such as `/dev/mapper/mpatha`, or one whose volume's id is no UUID,
may be any volume.

**Test.** tests/real/machines/test_hidden_by_new_rules.py. The lab has no iSCSI in its kernel, so the first VM is only defined.
With `ROLLCALL_CONTROL=1` the overlay has no serial, and the test passes.

**Fix.** Of the bases in a header, only an RBD image can pass for a template. The cost: any other nameless base that is
not a local file blocks volumes while its VM is stopped.

**The same mistake in the definition,** found by reading. `domain._images_behind` still excused any nameless base that the XML lists under a volume.
The test for RBD is now in `Disk.is_template_of`, which both use. So a VM with such a base is `unsure` of its attachments while it runs too.
Test: `test_a_nameless_base_that_is_not_rbd_may_be_a_volume` in tests/machines/test_unread.py.
