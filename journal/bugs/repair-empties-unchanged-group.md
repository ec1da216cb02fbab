# The repair takes ports out of a security group that has not changed

**Found by** an independent tester (a model), part: the OpenStack repair. Fixed.

**How it shows.** A group admits 2379 from `app`, 2380 from `app`, and 2379 from `admin`. One VM is in both `app` and `admin`. None of this
changes after the dump. The repair takes every other member out of `app`, and reports "no host has it in that", although the host lists them all.
Their rules are copied into a `recovered-…` group, so traffic is the same at first. But the tenant's later changes to `app`, such as closing a port,
miss them. In the test, 2379 and 2380 are then also opened to another group that happens to have the same members.

**Promise.** docs/openstack.md: whatever the dump describes and has not changed is restored exactly, however unusual.

**Cause.** The agent joins neighbouring ports into one rule, 2379 to 2380. `Security._drop_former_members` wants the same ports as in the dump's rule
(`given[:5] == seen[:5]`), so it passes over that list. It takes the list of `admin` for that of `app`, because one address is in both.

**Fix.** A host's rule stands for each rule of the dump that it covers (`_named_for`). Of the groups that those name, its list is that of the
one from which the fewest would have joined or left (`_likeliest`). A wrong guess changes no traffic, since `compare` comes last. It costs nothing.

**Test.** `test_an_unchanged_group_keeps_its_members` in tests/real/cloud/test_groups_at_the_edges.py.
With 6379 and 6381, which are not joined, the group keeps its members.
Further cases are in tests/openstack/test_groups.py.
