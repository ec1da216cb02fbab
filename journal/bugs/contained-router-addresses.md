# A router in a container loses its addresses

**Found by** an independent tester (a model). Fixed.

**How it showed.** The L3 agent's container had its own /run/netns. Its router's addresses were given to new VMs.

**Cause.** A device that was found in no namespace counted as having no address.

**Fix.** The agent then searches the namespaces that any process has mounted or is in. If the switch has the device and the search still fails, the host is unsure of its
addresses.

**Cost.** The search is repeated in each scan while it is needed.

**Its rules.** NAT rules and routes were read with `ip netns exec`, which knows only the host's names. They are now read through the namespace's path.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `contained_router_addresses_given_out` and its control pass.
