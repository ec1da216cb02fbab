# Under OVN, a newer IPv6 subnet that no port uses stopped `verify`

**Found by** [the oracle](../openstack-oracle.md), seed 3029, on Zed. Fixed.

**How it showed.** `verify` refused, with "DHCP of subnet ID: OVN has it, and neutron does not". No repair could be applied until an operator had added the subnet by hand, or given it up.

**Cause.** Zed's `DHCP_Options` name no network, and neutron gives the metadata port no IPv6 address until the subnet's first edit. So the same rows stand for that subnet on any network, and no repair can restore it.

**Fix.** No traffic rests on such a subnet, so it is treated like a newer floating IP that leads nowhere. The report names it and its range under "Not recovered", and `verify` passes.
No subnet pool gives out that range. `verify` still refuses if any port has an address in the range that no other subnet explains.

**Rejected.** Guessing the network by the rows' order or by a neighbouring range could put it in another project.

**Cost.** [The subnet is lost](unused-newer-subnet-is-lost.md), and its owner must create it again.

**Test.** tests/openstack/test_northbound.py.
