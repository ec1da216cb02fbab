# Under OVN, one port's router becomes its subnet's gateway

**Found by** an independent tester (a model), whose part was the newest fixes to the OpenStack repair.

**How it shows.** Nothing has changed since the dump. A network has two IPv4 subnets, and the second has no DHCP or no gateway.
A port of the first has a `router` of its own in `extra_dhcp_opts`. If that address comes before the gateway in text order, the repair makes it the subnet's gateway, and the report says so.

**Promise.** docs/openstack.md: the repair corrects what has changed since the dump.

**Cause.** neutron gives such a port its own row of `DHCP_Options`, so the agent lists two gateways for one range and none for the other.
`_paired_gateway` pairs the lists because they are equally long. It came with [the fix for a newer subnet's gateway](newer-subnet-loses-its-settings.md).

**Fix.** The lists are no longer paired for a subnet of the dump. It takes a gateway outside its range only if its network lists one range and one gateway.

**Cost.** If such a gateway has changed on a network with several ranges, the DHCP agents must stay stopped until it is corrected by hand.

**Tried, and taken out.** Not pairing for a newer subnet either, when one range holds two gateways. A gateway that lies in a sibling's range gives the same lists, and
tests/openstack/test_settings_shown.py expects that to be restored. So, by reading, a newer subnet with no gateway can still get one from a sibling's port. That was not run.

**Test.** tests/openstack/test_ports_own_router.py, whose last case failed before.
