# A store that is rebuilt from an export calls a conflict live

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two VMs had a volume of unknown kind, which read `conflict`. A store that was rebuilt from the export read `live` and `complete`, on the same machines.

**The promise.** Promises 4 and 5, and docs/machines.md: the backup alone proves neither kind.

**Cause.** A backup that calls a volume multi-attach and lists all its users is believed. The export joined the old backup's flag to newer attachments, and so made up that evidence.

**Fix.** The export marks such attachments `sharing_unproven`, and the rule does not count them as listed.

**Not chosen.** Going by the row's `reason`: while one VM's host is silent, the export shows no conflict and still has both rows.
Clearing the flag would lose what a `shareable` disk needs to prove the kind.

**Cost.** An export of an earlier release has no such mark.

**Test.** `test_two_vms_on_a_volume_of_unknown_kind_stay_in_conflict` in tests/export/test_no_surer.py, and the one after it.
