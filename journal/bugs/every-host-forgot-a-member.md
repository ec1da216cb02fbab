# The repair is refused once every host has forgotten a member of a group

**Found by** [the oracle](../openstack-oracle.md), seed 3020. The refusal stays.

**Cause.** Since 2025.1, neutron's agent drops a port that has left its host from its lists. A group's rule stands only if some host lists the whole group, and after moves in both directions none does.

**What was tried.** Joining the lists that share a member. That was taken back: tests/openstack/test_releases.py requires this refusal, and no host would confirm the traffic that the repair then let through.

**What to do.** Repair with `--isolated @unrestored`, and sign for those ports with `--accept`.
