# The repair admits a deleted VM's address range again

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** A database admits the group `vpn`, whose only member has an allowed address pair for its clients' range. After the dump, that VM and its port are deleted,
and the database admits nobody. After the repair it admits the whole range again. The report lists the VM as gone, but names neither the database nor the range.

**Promise.** 1, and docs/openstack.md: "A port leaves a group that no host has it in".

**Cause.** The repair keeps a port that seems gone, with its groups and pairs. `Security._drop_former_members` looks only at ports that are reported, and `_sure` has nothing for this
group, so the rule counts as enforced. The port's own address returns too, but nobody else can have that. A pair's range is not withheld.

**Fix.** A port that seems gone leaves a group if no host lists one of its pairs there, and a running port that has a rule for that group does not admit that pair. The report says so.

**Cost.** If the VM was only shelved, and that rule was deleted, and no other list shows the group, its port leaves the group needlessly.

**Test.** `test_the_range_of_a_deleted_member_is_not_admitted_again` in tests/real/cloud/test_groups_with_gateways.py. Its twin has no pair, so it only shows that the range comes from there.
