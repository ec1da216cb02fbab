# A rule for a deleted member's address outlasts the second repair

**Found by** [the oracle](../openstack-oracle.md), seed 234, on 2025.2 under Open vSwitch. Fixed.

**How it shows.** A host still lists an address that no port has among a security group's members. Another host is silent, so the address may be in use there,
and the repair admits it by a rule in a `recovered-…` group. The second repair keeps that rule, and frees the address. Whoever gets it next is admitted.
The host admitted it before the loss too, but would have stopped at its agent's next start.

**Cause.** After the first repair, the flows show a rule for one address, just like one that an owner made. Nothing records that it stood for a member.

**Fix.** The rules for each listed member that no port has get a group of their own, whose id follows from them and says so. Once every host reports, a repair takes
each port out of such a group if the address still has no port. The empty group stays: it tells `verify` that the host's remaining rule is not wanted.

**What lost.** Dropping every rule that a repair made for one free address. That also drops an owner's rule for an address that is yet to be used.

**Cost.** One more `recovered-…` group for each such member. Groups that 0.5.0 made have no such id, and keep their rules.

**Test.** The last in tests/openstack/test_lists_of_members.py. It made up its group's id, and now takes it from a first repair.

**Groups that 0.5.0 made.** Their rules cannot be told from an owner's, so they stay, and the address is withheld instead. That needs a rule of an earlier repair for one address that no port has,
and for traffic that the port also admits from a group. The cost: an owner's rule of that shape keeps its unused address from everyone, until a repair finds the rule deleted.
tests/openstack/test_groups_of_an_earlier_release.py asked for the rule to go, and now asks that nobody can get the address.
