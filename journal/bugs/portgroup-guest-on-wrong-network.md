# A stopped guest in a portgroup reads on the default one's network

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its own VLAN then needed no seal.

**Cause.** The card's `portgroup` was not read.

**Fix.** It gives the card its VLAN. One that the network lacks leaves the card on no known network.

**Cost.** None.

**Tests.** tests/machines/test_reach.py. The tester's script `portgroup_guest_on_wrong_network` and its control pass.
