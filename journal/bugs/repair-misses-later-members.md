# After the repair, a newer VM beyond its group's first 16 addresses is shut out

**Found by** an independent tester (a model), part: the OpenStack repair. Fixed.

**How it shows.** A database admits the group `web`, which has 17 addresses. After the dump, a VM with a higher address is booted into `web`.
After step 9 the database admits it no more. Neither VM is locked, and the report lists the newer one only as added.

**Promise.** 1. docs/openstack.md says that such a port does not rejoin its group, but the report does not say which ports may be affected.

**Cause.** The agent lists a group's 16 lowest addresses and `more`. `Security._lacking` finds those 16 admitted, and takes the rest to be as in the dump.

**Fix.** The last check, of what neutron will pass against what the host passes, saw only part of each side: 16 of the host's members,
and 17 of the dump's. That is also behind [address groups](repair-reopens-address-groups.md) and [the joiner](one-joiner-holds-a-large-group.md).
Now the agent lists every member, those after the 16th packed into one word, and the check covers them all, newer ports included.
A newer port joins no group whose own list lacks it. That holds for the default group too, which a port gets if its rules are unread: it then gets a copy.
A newer group of any size is restored, with a rule for each address.

**Tried.** A count or a digest was rejected. It shows a difference but not which, and any unbound port made since the dump is one,
so ordinary clouds would have been refused.

**Cost.** A port's `firewall` grows with each large group that it names, to at most 48 KiB, and changes whenever a member does.
10,000 addresses scattered over a /8 fit. A repair by an earlier build refuses such a list.

**Limits.** A list is still cut if it does not fit, or comes from an earlier agent. The port is then held if a newer port may be among the rest,
and listed otherwise. A port on a silent host is [kept out of a group](unseen-port-stays-in-its-group.md) that no longer lists it.

**Test.** `test_so_is_one_beyond_a_groups_first_16_addresses` in tests/real/cloud/test_groups_at_the_edges.py.
The same VM is still admitted through a small group.
Further cases are in tests/openstack/test_groups.py.
