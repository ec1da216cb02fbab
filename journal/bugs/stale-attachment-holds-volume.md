# A leftover attachment of a VM that nova lacks puts another VM's volume in maintenance, and the report does not say why

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** On the real programs and an unchanged cloud, cinder had a `reserved` attachment of a VM that is not in nova,
beside the true one. The volume went from `in-use` to `maintenance`, and no line of the report names the record. Without that
record it was left alone.

**Cause.** `Attachments._keep`, which is new, holds the volume and puts the reason in a doubt about the VM. `Locks.repair` drops
the doubts about a VM that nova lacks or has deleted. Such a record is never ended or listed as gone, so a later repair would hold
it again.

In tests/openstack/test_second_look.py: test_a_leftover_record_of_a_vm_that_nova_lacks_does_not_hold_a_volume_in_use.

**Fix.** nova cannot start a VM that it lacks, so such a record makes no second writer. The report names it, and the volume is not
held. An attachment that names no VM may be a bare host's: that volume is still held, and the report now says why. On the real
programs the volume now stays `in-use`. The fix has no cost.
