# The repair was refused once every host had forgotten a member of a group

**Found by** [the oracle](../openstack-oracle.md), seed 3020. Fixed.

**Cause.** Since 2025.1, neutron's agent drops a port that has left its host from its lists. A group's rule stood only if some host listed the whole group, and after moves in both directions none did.

**Fix.** Lists that share a member are joined, if each member has only one list for that traffic. A member of two groups would have both.

**Cost.** None found. **Test.** tests/openstack/test_lists_of_members.py.
