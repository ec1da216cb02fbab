# A new VM gets its hypervisor's address, behind a libvirt network

**Found by** an independent tester (a model). Fixed.

**How it showed.** `networks` named a libvirt network that is a VLAN of Open vSwitch, or macvtap on a card. The host's address there was given out.

**Cause.** Only a network's `<bridge>` was read.

**Fix.** One function turns each libvirt network into its bridge and VLAN, or its cards. The host's addresses, guests' cards and new ports all go by it.

**Cost.** One more listing of libvirt's networks in each scan.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `host_address_behind_libvirt_network` and its control pass.
