# A group whose members were all newer than the dump became a rule for each address

**Found by** [the oracle](../openstack-oracle.md), seed 216, under Open vSwitch. Fixed for a project's own ports.

**How it showed.** All of a project's VMs were replaced after the dump. Their ports got a rule for each listed address, which admitted whoever got that address next. A member on no host lost its admission.

**Cause.** A host shows a group only as a list, and a list is told by the members that the dump knows. The same rules were made for any newer group, and for an older port that had joined one.

**Fix.** `Security._by_port` puts the listed ports into a group with no rules, `members-…`, and the recovered rule names that. A member on no host gets a stand-in port.
No list is ever taken for such a group, so the second repair of `verify` reads the lists as the first did.

**Rejected.** Guessing the default group could admit strangers. A group for each member would use up a project's quota.

**Still open.** A listed port of another project keeps a rule for its address. It may only happen to have that address, and in the group its owner could widen the rule by an allowed pair.
So does a port of which the list has only some addresses, and any member under the iptables firewall without ipsets, which shows no lists.
A rule for a version of IP in which the group has no address passes nothing, is not reported, and is lost. Seed 216 still fails for that.

**Cost.** One more group for each distinct list. A VM that is made later is not in it.

**Tests.** tests/openstack/test_lists_of_members.py, with an expected failure for another project's port, and tests/real/machines/test_verify_both_ways.py.
