# A trunk's other VLANs need no seal

**Found by** an independent tester (a model). Fixed.

**How it showed.** An unfiltered card carried VLANs 10 and 20, with 20 native. VLAN 10 was proven free.

**Cause.** Only the port's `tag` was read.

**Fix.** `trunks` and `vlan_mode` are read too. Any mode but access or tunnel is a trunk, and so is a port with no tag. It is open on each VLAN that it carries. A card
that only the next boot will have counts as well.

**Cost.** One untagged guest on Open vSwitch closes every network that `networks` names on its bridge, until a seal.

**Tests.** tests/machines/test_reach.py. The tester's script `trunk_guests_address_given_out` and its control pass.
