# A rule for a deleted member's address outlasts the second repair

**Found by** [the oracle](../openstack-oracle.md), seed 234, on 2025.2 under Open vSwitch. Open.

**How it shows.** A host still lists an address that no port has among a security group's members. Another host is silent, so the address may be in use there,
and the repair admits it by a rule in a `recovered-…` group. The second repair keeps that rule, and frees the address. Whoever gets it next is admitted.
The host admitted it before the loss too, but would have stopped at its agent's next start.

**Cause.** After the first repair, the flows show a rule for one address, just like one that an owner made. Nothing records that it stood for a member.

**What would end it.** Keep members' rules in a group of their own, with an id that says so. A later repair can then drop those whose address no port has,
as `Security._free_but_listed` does when every host reports the first time.

**Test.** The last in tests/openstack/test_lists_of_members.py.
