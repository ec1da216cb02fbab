# Under Open vSwitch, a deleted rule returns if the group that it admits has no member

**Found by** an independent tester (a model), on Zed and 2026.2. Open, but now named.

**How it shows.** After the dump a rule that admits a group is deleted, and so is that group's last port. After the repair the rule is back. It admits the deleted port's address, and the group's next member.

**Cause.** `Security._wider` checks a rule by the members that a host must list, and takes one with none for enforced.

**What changed.** The report names the rule under "Kept as in the dump", unless the port's host shows it as `memberless`. A group's rule for its own members is not named.

**Why it is not fixed.** A missing `memberless` proves no deletion: agents of 0.5.0 report none, and the iptables firewall writes no such rule without ipsets. To take it for proof would refuse every repair in which a default group has no IPv6 member.
An agent would first have to say that it can see such rules. We had no time to test that.

**What to do.** Have the owners of the named rules delete those that they no longer want.

**Tests.** tests/openstack/test_lists_of_members.py, with an expected failure.
