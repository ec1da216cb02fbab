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
