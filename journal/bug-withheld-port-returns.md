# A withheld port returns to the group that it had left

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Open.

**How it shows.** A silent host's port has left a group since the dump, and the first repair [withholds its membership](bug-unseen-port-stays-in-its-group.md).
The group's last other member is then deleted. The host reports, and the second repair puts the port back for good: it gets the group's rules, which its host did not enforce.
A running VM on another host, whose own group admits that group, is taken out of its own group and given a `recovered-…` one. The report notes both, and nothing is locked or refused.

**Promise.** 1: nothing running is changed. A repair that withholds and one that lifts should end as one repair does.

**Cause.** `Security._lift` restores the membership, and `_drop_former_members` ends it only if some host has a list for the group. An empty group has no list.
The port's own host was isolated, so `compare` takes the dump's rule for the newer one. It then blames the other VM's group for admitting the port.

**What to do.** If the second report says that a port which was withheld "will pass more than it was seen to", correct its groups, and those of any port that "leaves a group", before neutron's agents start.

**Test.** The `quitter` and `cache` cases in tests/real/cloud/test_withheld_member.py are expected to fail. `leaver` and `db`, whose group keeps a member, pass.
