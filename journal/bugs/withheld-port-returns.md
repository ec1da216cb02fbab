# A withheld port returns to the group that it had left

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Fixed.

**How it shows.** A silent host's port has left a group since the dump, and the first repair [withholds its membership](unseen-port-stays-in-its-group.md).
The group's last other member is then deleted. The host reports, and the second repair puts the port back for good: it gets the group's rules, which its host did not enforce.
A running VM on another host, whose own group admits that group, is taken out of its own group and given a `recovered-…` one. The report notes both, and nothing is locked or refused.

**Promise.** 1: nothing running is changed. A repair that withholds and one that lifts should end as one repair does.

**Cause.** `Security._lift` restores the membership, and `_drop_former_members` ends it only if some host has a list for the group. An empty group has no list.
The port's own host was isolated, so `compare` takes the dump's rule for the newer one. It then blames the other VM's group for admitting the port.

**Fix.** A port is withheld only because hosts' lists lacked its addresses. If no host has a list any more, and the port still has those addresses, that finding stands (`Security._has_left`):
a reported port leaves the group, and an unseen one is withheld again. This costs nothing.

**A renumbered port** may have been unlisted for that reason alone. It used to return, which was wrong if it had also left. It now returns only if its own host
enforces all of the group's rules (`Security._lacks_rules`). If the group gained a rule between the two repairs, the port leaves needlessly, and keeps the rules that it had.

**Test.** tests/openstack/test_unseen_ports.py. On real daemons, the `quitter` and `cache` cases in tests/real/cloud/test_withheld_member.py.
