# The repair ends DHCP on a newer network that also has a SLAAC subnet

**Found by** an independent tester (a model), part: connectors.

**How it shows.** After the dump, a tenant makes an ordinary dual-stack network: IPv4 with DHCP, and IPv6 with SLAAC. After step 9,
neutron's agent stops that network's dnsmasq and cannot start another. It logs `AddressPairAndPortSecurityRequired` at each try.
Every guest there loses its IPv4 address when the lease ends. Nothing is locked, and the report says only that the port "may use" an address.

**Promise.** 1: nothing running is cut off or renumbered.

**Cause.** dnsmasq has no range for a SLAAC subnet, so the repair does not add it. The DHCP port's IPv6 address is then in no known subnet, and
`Assignments._give_claimed` writes an allowed address pair for it. `Ports._of_dhcp_server` has given the port no port security, and neutron
refuses every update of such a port, including the one by which its agent takes over a reserved port.

**Fix.** No pair is written for a DHCP port, or for any port that its host does not filter. Neither needs one. It costs nothing.

Seen once, and in no test: a subnet that was deleted and made again with a larger range "has no place in the dump". A running VM outside
the old range is then left with no address in neutron and no entry in DHCP, and is not locked.

**Test.** `test_dhcp_goes_on_serving_a_newer_network_that_has_slaac_too` in tests/real/cloud/test_stale_states.py.
tests/openstack/test_renumbered.py checks the SQL.

With the fix, the real test failed in the first of two runs, on a busy machine, and the cause is not known. neutron's agent timed out after
300 s in starting dnsmasq for both networks, also the one that the dump has. That run's full logs were not kept.
