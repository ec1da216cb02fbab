# Under Open vSwitch, a deleted rule returns if the group that it admits has no member

**Found by** an independent tester (a model), on Zed and 2026.2. Fixed.

**How it shows.** After the dump a rule that admits a group is deleted, and so is that group's last port. After the repair the rule is back. It admits the deleted port's address, and the group's next member.

**Cause.** A rule was checked by the members that a host must list, and one with none was taken for enforced.

**What we waited for in vain.** A missing `memberless` proves no deletion, since the iptables firewall writes no such rule without ipsets. So the rule was only named.

**Fix.** It needs no proof of deletion. [The rule is withheld](../security-groups.md) unless a running member's host shows it as `memberless`, and its owner can have it put back.

**Cost.** Without ipsets, every ingress rule for another group that has no address of that version is withheld. It admitted nobody.

**Tests.** tests/openstack/test_lists_of_members.py and test_random_groups.py.
