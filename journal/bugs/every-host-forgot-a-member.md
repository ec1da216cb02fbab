# The repair is refused once every host has forgotten a member of a group

**Found by** [the oracle](../openstack-oracle.md), seed 3020. The refusal stays.

**Cause.** Since 2025.1, neutron's agent drops a port that has left its host from its lists. A group's rule stands only if some host lists the whole group, and after moves in both directions none does.

**What was tried.** Joining the lists that share a member. That was taken back: tests/openstack/test_releases.py requires this refusal, and no host would confirm the traffic that the repair then let through.

**A second attempt** joined them only if the dump's bindings or migrations showed that each missing member had been on that host. An independent tester (a model) broke it on real clouds:
two members swapped hosts, and one was then moved into a newer group that shared a member with the first. Both admitted each other again, unnamed. It was undone.
That scene gives the same lists and the same moves as forgetting does, so nothing that agents report tells them apart, and the refusal is the right answer.
Whether a host forgets is a race: seed 3020 did not in its next run.

**What to do.** Repair with `--isolated @unrestored`, and sign for those ports with `--accept`.
