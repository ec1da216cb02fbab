# A routed subnet's gateway may come from another segment's server

**Found by** reading [an earlier fix](routed-subnets-lose-dhcp.md). Fixed in part.

**Cause.** The export has one DHCP server's list for each network, and neutron tells a server only of changes in its own segment.

**Fix.** The gateway is changed only if that server has an address in the subnet. If another's list differs from the dump, the repair is refused.

**Open.** If another's list agrees with the dump, both may be old. The report names the subnet. Refusing would stop every routed network, so ending this needs each server's list in the export.

**Tests.** The last two in tests/openstack/test_routed_networks.py. The second is an expected failure.
