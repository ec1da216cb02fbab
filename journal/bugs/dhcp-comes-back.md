# DHCP that was switched off comes back

**Found by** a developer (a model), by reading. It was reproduced on the sample dump and export, not under real services.

**Symptom.** A subnet's DHCP was switched off after the dump. The repair left it on, and said nothing.

**Cause.** Only the subnets that a server lists were compared.

**Fix.** backup/openstack/dhcp.py looks at each subnet in which the dump's DHCP port has an address, if that port's host is live and sure. If the network's server
lists other subnets only, DHCP is switched off. If the network has running guests and no server at all, the repair is refused and names the subnet: a host that was
installed anew looks the same, and its guests would lose their leases.

**Cost.** A network whose server has gone, folder and all, needs an operator.

**Test.** `test_dhcp_that_was_switched_off_stays_off` and the two after it in tests/openstack/test_settings_of_the_past.py.

## OVN, routed networks and IPv6 with no mode

The first fix compared none of these. A developer (a model) showed each on the sample dump and export. What neutron does was read in Zed's source, and not run.

| Subnet | What neutron does | The repair |
| --- | --- | --- |
| IPv6 with SLAAC or stateless DHCP | Refuses to switch DHCP off (`_validate_ipv6_update_dhcp`) | Has nothing to compare |
| IPv6 with no mode, /64 or smaller | Gives dnsmasq a range | Compares it like IPv4 |
| On a routed network | Lists every segment's ranges in each dnsmasq, but tells only the subnet's own segment of a change | Goes by the servers' own addresses. DHCP is switched off if its hosts still serve the network, with no address in it. If its server has gone and it has running guests, the repair is refused |
| IPv4 under OVN | Deletes its DHCP options, and takes the metadata port's address | Switches DHCP off if no port has those options, and the metadata port has lost the address that the dump gives it |

Another segment's old list could also switch DHCP on, in an unchanged cloud. That now needs a server with an address in the subnet.
The export's tables show a withdrawn address like a present one, so its manifest now lists the servers' and the metadata ports' addresses.

**Cost.** A segment whose server has gone needs an operator, as a network does. An export makes two more passes over the witnesses' addresses, which was not timed.

**Rejected.** Under OVN, going by the ports' options alone. A port has none if it has `dhcp_disabled`, and only one subnet's if it is in several, so an unchanged subnet would lose DHCP.

**The rest, under OVN.** IPv6 with no mode, a cloud without OVN's metadata service, and a subnet with no port left keep the dump's setting, and a newer subnet gets DHCP.
The policy therefore counts `enable_dhcp` as unread under OVN, and [neutron must stay stopped](nothing-fences-ovn.md) until an operator has compared it.
Its expected failure asked for the setting to be corrected, and is replaced by a test of that refusal.

**Tests.** tests/openstack/test_dhcp_switched_off.py, and tests/openstack/test_ovn.py.
