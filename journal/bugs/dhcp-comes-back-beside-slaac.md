# DHCP that was switched off comes back beside a SLAAC subnet

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** A network has an IPv4 subnet and an IPv6 subnet with SLAAC. After the dump, DHCP is switched off for the IPv4 one.
After the repair neutron's agent serves it again, and the DHCP port takes an IPv4 address. The repair is not refused, and its report does not mention DHCP.
Beside a stateful IPv6 subnet, DHCP stays off.

**Promise.** docs/openstack.md: "DHCP is switched off for a subnet that its network's server has dropped."

**Cause.** The SLAAC subnet keeps the DHCP port, but dnsmasq has no range for it. [`compare_dhcp`](dhcp-comes-back.md) acts if the server lists other ranges,
or if the network has no DHCP port. Here neither holds.

**Test.** `test_dhcp_that_was_switched_off_stays_off` in tests/real/cloud/test_settings_shown.py.
`test_dhcp_stays_off_beside_slaac` in tests/openstack/test_settings_shown.py.

**Fix.** A server with no list is judged by its own addresses, as on a routed network: it has one in each subnet that it serves. It costs nothing.

**In the lab.** The first run with the fix timed out on an overloaded machine, and reached no assertion. tests/real/cloud/test_settings_shown.py has since passed on Zed.
