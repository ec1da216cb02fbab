# A volume that had left its group was destroyed with that group

**Found by** an independent tester (a model). Fixed.

**How it showed.** A volume left its cinder group after the dump, and was transferred. After the hand-back the former owner deleted the group, and the volume's image left Ceph.

**Cause.** The policy called `group_id` harmless, since cinder refuses to delete a volume in a group. But a group's deletion checks only attachments and snapshots, and not `maintenance`.

**Fix.** `group_id` and `consistencygroup_id` get the safe value NULL. `restore-flags.sql` puts them back.

**Cost.** Every volume group is empty until an operator does that.

**Test.** tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
