# OVN does not show which DNS servers are defaults, nor which floating IPs were deleted

**Found by** a developer (a model), as [a limit of the repair](../repairing-from-ovn.md). Open.

**How it shows.** neutron's default DNS servers become a subnet's own, and a deleted floating IP returns, dissociated. No traffic changes, and the report names each.

**What failed.** Taking a subnet for unchanged if OVN has the dump's revision of it. In the real sample, a subnet whose servers were changed still has revision 0 in its `DHCP_Options`. A deleted floating IP and a dissociated one both leave nothing in OVN.

**A silent guess, fixed.** A subnet whose owner had refused the default since the dump, with the server `0.0.0.0`, has no server in OVN and none in the dump. That passed for unchanged,
so neutron would have named its default again, and nothing said so. It now gets `0.0.0.0` or `::`, and is named, if at least half of the dump's subnets without servers are given some.
For a newer or changed subnet, one is enough. Otherwise the report says that no default is assumed. One would be too few for all: a single owner's new IPv6 server would change every other IPv6 subnet.
tests/openstack/test_subnets_without_dns.py has both. It was found by reading, and not run on real services.

**Test.** An expected failure in tests/openstack/test_values_that_act.py.

**Why no fix is possible.** A subnet whose owner names the default server, and one that names none, give the same rows in OVN. So do a deleted and a dissociated floating IP.
Of each pair the repair takes the safe one: guests keep their server, and the address stays taken. Reading neutron's configuration would give the default, but not which subnets name it themselves.
