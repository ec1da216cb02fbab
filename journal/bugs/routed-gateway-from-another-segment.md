# A routed subnet's gateway may come from another segment's server

**Found by** reading [an earlier fix](routed-subnets-lose-dhcp.md). Fixed.

**Cause.** The export has one DHCP server's list for each network, and neutron tells a server only of changes in its own segment.

**First fix.** The gateway was changed only if that server had an address in the subnet. But if another's list agreed with the dump, both could be old. The same went for DNS servers and routes.

**Fix.** The export's manifest has each server's list, in `dhcp_lists`, for a network with several. A subnet goes by a server that answers and has an address in it.
If that one's list is missing, the repair is refused.

**Cost.** A row in the manifest for each such server and network.

**Tests.** The last four in tests/openstack/test_routed_networks.py, and the last in tests/ledger/test_unshown.py.
