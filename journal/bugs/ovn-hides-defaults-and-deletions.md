# OVN does not show which DNS servers are defaults, nor which floating IPs were deleted

**Found by** a developer (a model), as [a limit of the repair](../repairing-from-ovn.md). Fixed for DNS servers.

**How it showed.** neutron's default DNS servers became a subnet's own. A deleted floating IP still returns, dissociated. No traffic changes, and the report names each.

**What failed.** Taking a subnet for unchanged if OVN has the dump's revision of it. In the real sample, a subnet whose servers were changed still has revision 0 in its `DHCP_Options`. A deleted floating IP and a dissociated one both leave nothing in OVN.

**A silent guess, and then a vote.** A subnet whose owner had refused the default since the dump, with the server `0.0.0.0`, has no server in OVN and none in the dump. That passed for unchanged,
so neutron would have named its default again. The first fix gave it `0.0.0.0` if at least half of the dump's subnets without servers were given some.
That was wrong whenever half of them had got servers of their own, or had refused the default.

**Fix.** The agent on neutron's host reads `[ovn] dns_servers`, or else resolv.conf, as neutron's `get_dhcp_dns_servers` does. `Recorded` gives that default to each subnet without servers,
so the repair and `verify` compare what guests are told. A subnet that is given the default now gets no server of its own. The vote is deleted.

| If no agent can read the settings | Outcome |
| --- | --- |
| Assume no default | Rejected. Guests of a subnet that had refused it would be given a server |
| Refuse the repair | Rejected. A stopped server in an unusual layout would block everything, for a value that can be kept safe |
| Each subnet keeps what OVN names: its servers, or a refusal | Chosen. No guest is told anything new, and each is named. Most IPv6 subnets then get `::` |

**Tests.** tests/openstack/test_subnets_without_dns.py and tests/machines/test_default_dns.py.

**What no machine shows.** A subnet whose owner names the default server, and one that names none, give the same rows in OVN. So do a deleted and a dissociated floating IP.
The first loses its own servers, which matters only if the default is changed later. The second stays taken. report.json has both.
