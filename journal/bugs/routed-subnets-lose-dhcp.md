# On a routed network, the repair ended DHCP for running guests

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Fixed.

**How it showed.** A network has two segments, each with a DHCP server of its own. The cloud read `complete`, the repair was not refused, and no VM was locked.
After step 9 of the checklist, no dnsmasq had a range or an address in the subnet, so its running guests could not renew their leases.

| Since the dump | After the repair | Cause |
| --- | --- | --- |
| A subnet was added to a segment | It had DHCP but no `segment_id`, and neutron's agents did not serve it | `Networks._add_subnet` wrote no segment |
| A subnet's DHCP was switched on | It was off, and the report did not name the subnet | neutron tells only the subnet's own segment, and the export has one server's list of ranges. Only a range in that list was corrected |

**Promise.** 1: nothing running is cut off or changed.

**Fix.** On a network with several segments, DHCP is switched on wherever a server has an address, whatever the list says.
A newer subnet of a routed network gets the segment of the running ports that have its addresses. With no such port, it gets that of its server's host, as the host's ports and the server's other subnets tell it.

The repair is refused, and names the network, where the machines do not tell:

- Nothing shows a newer subnet's segment, or its ports disagree. That includes a network with several segments and no subnet in the dump, which may or may not be routed.
- A newer subnet is in the list, but its own segment's server has no address in it.
- A server has an address in a subnet that neither the dump nor the list has, and so may a running guest. With no such guest, the report only lists it.
- A newer network has running ports on several segments. A developer (a model) found this by reading: it was given the first port's segment alone.

**Cost.** Those cases need an operator, where the repair was wrong in silence. An unchanged network needs none.

**Not done.** A gateway is still read from [one server's list](routed-gateway-from-another-segment.md).
Where only `dnsmasq` reports a server, its address in such a subnet is withheld and listed, so neutron gives the server another.

**Tests.** tests/openstack/test_routed_networks.py, of which 10 cases failed without the fix, and tests/real/cloud/test_routed_network.py on real neutron. Only the former has the refusals.
