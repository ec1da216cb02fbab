# On a routed network, the repair ends DHCP for running guests

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Open.

**How it shows.** A network has two segments, each with a DHCP server of its own. The cloud reads `complete`, the repair is not refused, and no VM is locked.
After step 9 of the checklist, no dnsmasq has a range or an address in the subnet, so its running guests cannot renew their leases.

| Since the dump | After the repair | Cause |
| --- | --- | --- |
| A subnet was added to a segment | It has DHCP but no `segment_id`, and neutron's agents do not serve it. The report says only that it lost its name, pools, DNS servers and routes | `Networks._add_subnet` writes no segment |
| A subnet's DHCP was switched on | It is off, and the report does not name the subnet | neutron tells only the subnet's own segment, and the export has one server's list of ranges. `Networks._correct_subnet` is reached only for a range in that list, although the manifest's `dhcp` has the server's address in it |

**Promise.** 1: nothing running is cut off or changed. docs/openstack.md says that the repair adds the subnets that agents have seen.

**What to do.** Before the DHCP agents start, switch DHCP on again, and set a newer subnet's `segment_id` in neutron's database. This was not run.

**Test.** `test_dhcp_is_as_it_ran` in tests/real/cloud/test_routed_network.py. Its `on-` and `new-` cases are expected to fail. `early` makes the same changes before the dump, and passes.
