# The repair opened a port to a member that only another VLAN's flows listed

**Found by** [the oracle](../openstack-oracle.md), seeds 216 and 234. Fixed.

**How it showed.** While a host was silent, ports gained a rule for an address that no port had, and that they had not admitted before the loss.

**Cause.** neutron writes a group's members once for each local VLAN, under one conjunction. A network gets a new VLAN when it returns to a host, as hv1's log showed in seed 216, and the old flows seem to stay.
The agent joined the members of all VLANs. The oracle's own reader never did.

**Fix.** A port's rules have only the members of its own VLAN. A port that is cut off, and has none, is read as before.

**Cost.** Stale members no longer help to [tell which group a list is](group-of-newer-members-is-not-known.md).

**Test.** The last in tests/openstack/test_firewall.py.
