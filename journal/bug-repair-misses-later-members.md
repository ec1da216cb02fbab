# After the repair, a newer VM beyond its group's first 16 addresses is shut out

**Found by** an independent tester (a model), part: the OpenStack repair. Open. It is a limit that [the firewall fix](bug-repair-changes-firewalls.md) names.

**How it shows.** A database admits the group `web`, which has 17 addresses. After the dump, a VM with a higher address is booted into `web`.
After step 9 the database admits it no more. Neither VM is locked, and the report lists the newer one only as added.

**Promise.** 1. docs/openstack.md says that such a port does not rejoin its group, but the report does not say which ports may be affected.

**Cause.** The agent lists a group's 16 lowest addresses and `more`. `Security._lacking` finds those 16 admitted, and takes the rest to be as in the dump.
A count or a digest of the whole list would show the difference.

**Test.** `test_so_is_one_beyond_a_groups_first_16_addresses` in tests/real/cloud/test_groups_at_the_edges.py.
The same VM is still admitted through a small group. Rules under OVN and the hybrid firewall have no test.
