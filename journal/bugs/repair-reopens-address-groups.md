# The repair lets in again what a tenant has taken out of an address group

**Found by** an independent tester (a model), part: the OpenStack repair. Fixed.

**How it shows.** A VM admits SSH and RDP from an address group of two ranges. After the dump, its tenant takes one range out of the group, and
deletes the RDP rule. The agent reads the narrower rules from the switch. After step 9 the VM admits both ranges on both ports again.
It is not locked, and the report has no word of it.

**Promise.** 1, and docs/openstack.md: a port leaves a group "that has a rule which its host does not enforce".

**Cause.** `Security._wider` asks `_lowest` for the remotes of a rule that names a group. That knows only ports, and an address group's ranges
are in `_further`. With no remotes, the rule counts as enforced.

**Fix.** `Security._sure` gives all that a host must list for a group, an address group's ranges included. So the port leaves the group
whose rule is wider than its host's, and keeps what the host enforces. A rule for a group whose only members are on silent hosts had
the same hole: now its host must list one of them.

**Cost.** As for any deleted rule: if rules name the port's group, the repair is refused. The address group itself stays as in the dump.

**Test.** `test_nor_does_what_an_address_group_admitted` in tests/real/cloud/test_groups_at_the_edges.py.
A deleted rule that names the range itself does not return.
Further cases are in tests/openstack/test_groups.py.
