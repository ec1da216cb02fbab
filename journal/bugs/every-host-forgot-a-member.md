# The repair is refused once every host has forgotten a member of a group

**Found by** [the oracle](../openstack-oracle.md), seed 3020. Fixed.

**Cause.** Since 2025.1, neutron's agent drops a port that has left its host from its lists. A group's rule stands only if some host lists the whole group, and after moves in both directions none does.

**What was tried.** Joining the lists that share a member. That was taken back: tests/openstack/test_releases.py requires this refusal, and no host would confirm the traffic that the repair then let through.

**A second attempt** joined them only if the dump's bindings or migrations showed that each missing member had been on that host. An independent tester (a model) broke it on real clouds:
two members swapped hosts, and one was then moved into a newer group that shared a member with the first. Both admitted each other again, unnamed. It was undone.
That scene gives the same lists and the same moves as forgetting does, so nothing that agents report tells them apart.
Whether a host forgets is a race: seed 3020 did not in its next run.

**Fix.** There was a third answer besides a guess and a refusal: [each port gets exactly what its host passes](../security-groups.md). One list is taken for the group, ports whose flows differ from it leave,
and `members-…` groups keep each port's peers. That is right in both worlds.

**Cost.** If the hosts did only forget, the two members stay apart, as they were before the loss, until their owner puts them back in the group. The report names them.

**Tests.** tests/openstack/test_releases.py, and the seeds of test_random_groups.py whose lists lag.
