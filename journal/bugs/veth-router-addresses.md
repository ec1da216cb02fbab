# A router behind a veth pair loses its addresses

**Found by** an independent tester (a model). Fixed.

**How it showed.** With `ovs_use_veth`, the router's own and floating addresses were given to new VMs.

**Cause.** Only internal ports were read.

**Fix.** Every port with an id is read unless it is a guest's, has no device, or is that of OVN's metadata proxy. A pair is followed to its far end.

**Cost.** Every named namespace is read, and not only neutron's.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `veth_router_addresses_given_out` and its control pass.
