# A group whose members were all newer than the dump became a rule for each address

**Found by** [the oracle](../openstack-oracle.md), seed 216, under Open vSwitch. Fixed.

**How it showed.** All of a project's VMs were replaced after the dump. Their ports got a rule for each listed address, which admitted whoever got that address next. A member on no host lost its admission.

**Cause.** A host shows a group only as a list, and a list is told by the members that the dump knows. The same rules were made for any newer group, and for an older port that had joined one.

**Fix.** `Exact._by_port` puts the listed ports into a group with no rules, `members-…`, and the recovered rule names that. A member on no host gets a stand-in port.

**Rejected.** Guessing the default group could admit strangers. A group for each member would use up a project's quota.

**Other members.** A listed port of another project keeps a rule for its address. It may only happen to have that address, and in the group its owner could widen the rule by an allowed pair.
So does a port of which the list has only some addresses, and any member under the iptables firewall without ipsets, which shows no lists.
Such an address now leaves its subnet's pools, so neutron chooses it for no later port. Someone who may ask for a fixed address can still take it.
No pool is cut if the address is in no subnet that the project uses and several ports have it: tenants' ranges overlap, and nothing tells which is meant.

**A rule that admits nobody.** Seed 216 then lost the default group's rule for IPv6 members, of which there were none. Agents did not report such a rule, so members that later got an IPv6 address would have been shut out, unnamed.
Agents now report it as `memberless`, apart from `firewall`, whose readers take every rule for traffic that passes. No host tells which group it names.
So the report names it as [lost](newer-rule-for-an-empty-group-is-lost.md), and the oracle still fails seed 216 for the missing flow.
At first the repair took the group that the port's rule for the same traffic names in the other version of IP, and seed 216 was clean. An independent tester (a model) showed that this admitted the wrong group's later members, so it was taken out.
The same tester found such a rule unnamed beside any other for the same traffic. Now only a rule whose group has no listed member accounts for it. Two such rules for the same traffic still read as one.
On a real cloud the tester's scenes are now named, if the agents start after the rule is made. With agents that were already running, two such rules, made half a minute before the repair was verified, were not.
Agents read rules only every 30 s, which is the likely cause. We did not confirm it.

**Cost.** One more group for each distinct list. A VM that is made later is not in it. Most ports of a network without IPv6 report one more short attribute.

**Tests.** tests/openstack/test_lists_of_members.py, and tests/real/machines/test_verify_both_ways.py.
