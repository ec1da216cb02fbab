# A newer subnet loses a gateway outside its range, and its stateless IPv6 mode

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair.

**How it shows.** Both subnets are made after the dump. No VM is locked, and the report says only that each "has lost its name, pools, DNS servers and routes".

| The subnet has | After the repair |
| --- | --- |
| A gateway outside its range | It has none, and dnsmasq names no router. A running guest is offered no default route when it renews |
| `ipv6_address_mode=dhcpv6-stateless` | It has no mode. A new port gets an address from the pool, and not the one that its guest derives from the MAC, which its firewall then lacks. An older port's address becomes an allowed pair |

Any newer IPv6 subnet also loses its gateway, which DHCP does not name. neutron cannot change the mode of a subnet that exists.

**Promise.** 1, and docs/openstack.md: the repair adds the subnets that agents have seen, and corrects gateways. Neither setting is listed as lost.

**Cause.** The agent reports the gateway, but `Networks._add_subnets` takes only one that is in the range.
dnsmasq has the same range for a stateless subnet as for a stateful one, and `Networks._add_subnet` writes no mode. Only the former's ports have no entry for their IPv6 address.

**Test.** `test_dhcp_goes_on_naming_a_gateway_outside_the_range` and `test_a_new_port_has_the_address_that_its_guest_will_configure`
in tests/real/cloud/test_settings_shown.py. They pass for subnets that the dump has. The lab's guests have no operating system, so no renewal was seen.
The quick tests are in tests/openstack/test_settings_shown.py.

**Fix.** Agents list gateways in the order of the ranges, so lists of equal length pair up. That also corrects a gateway of the dump's that lies outside its range.
If they do not pair up, and a gateway lies outside every range, the DHCP agents must stay stopped.
A newer /64 is stateless if neutron's own port has an EUI-64 address in it or, where none is seen, every guest has. An older port gets the address that follows from its MAC.
The report names each newer subnet that is left with no gateway or no IPv6 mode.

**Cost.** That one refusal, and one for a gateway outside its range that has been removed.

**A shared gateway.** Those lists could not tell a subnet with no gateway from one that shares a sibling's. The `dnsmasq` source now reports each subnet's own gateway, DNS servers
and routes, in `dhcp_options`, and the repair writes them. A newer IPv6 subnet still gets no gateway. No guest learns it from DHCP, and a router that has it stops the repair.

**In the lab.** The first run with the fix timed out on an overloaded machine, and reached no assertion. tests/real/cloud/test_settings_shown.py has since passed on Zed.
