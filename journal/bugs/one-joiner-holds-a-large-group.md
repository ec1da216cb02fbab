# One older VM that joins a large security group stops the repair, and locks the others

**Found by** an independent tester (a model), part: the OpenStack repair. Fixed.

**How it shows.** A group of over 16 addresses admits its own members, as `default` does. After the dump, a VM of another group is added to it, and its
address is among the 16 lowest. The repair is refused. With `--isolated @unrestored`, the newcomer and the member that has not changed are
locked and in `ERROR`, for "a rule for an unknown group", and their hosts' agents must stay stopped. The dump has that group.
By reading, this befalls every port with a rule that names the group.

**Promise.** docs/openstack.md gives this outcome only for "a newer group of over 16 addresses". It errs on the safe side.

**Cause.** `Security._group_of` intersects the dump's groups of all listed members. One member that has joined since leaves no group.
`_lacking` then finds `more` in a list that fits none.

**Fix.** A list also fits a group that the dump's rule names, if it has all of that group's members. The joiner gets a rule for its address,
as in a small group. And [lists are whole](repair-misses-later-members.md), so one that fits no group is restored too. It has no further cost.

**Test.** `test_nor_does_one_that_joins_a_large_group` in tests/real/cloud/test_groups_at_the_edges.py. A small group's member is left alone.
Further cases are in tests/openstack/test_groups.py.
