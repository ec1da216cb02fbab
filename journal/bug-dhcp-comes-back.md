# DHCP that was switched off comes back

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A subnet's DHCP was switched off after the dump. The repair left it on, and said nothing.

**Cause.** Only the subnets that a server lists were compared.

**Fix.** backup/openstack/dhcp.py looks at each subnet in which the dump's DHCP port has an address, if that port's host is live and sure. If the network's server
lists other subnets only, DHCP is switched off. If the network has running guests and no server at all, the repair is refused and names the subnet: a host that was
installed anew looks the same, and its guests would lose their leases. OVN, routed networks that still have a server, and IPv6 that is not stateful are not compared.

**Cost.** A network whose server has gone, folder and all, needs an operator.

**Test.** `test_dhcp_that_was_switched_off_stays_off` and the two after it in tests/openstack/test_settings_of_the_past.py.
