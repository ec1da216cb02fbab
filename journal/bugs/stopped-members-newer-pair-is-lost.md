# Running ports stopped admitting a stopped member's newer pair

**Found by** [the oracle](../openstack-oracle.md), seed 3020 in a second run, under Open vSwitch. Fixed.

**How it showed.** A port got two allowed pairs after the dump, and its VM was then suspended. The repair locked the VM and left the pairs out, so the other members of its group no longer admitted those addresses.
The second repair knew nothing of the pairs, and lifted the lock.

**Cause.** What a host remembers of a stopped VM may be older than the dump, so it gave no pair. But the check of the other ports' rules counted the pair as given.

**Fix.** The pair is restored if a running port of that project lists it beside the port's own addresses, no other port has or uses it, and DHCP gives it to nobody.
While a host is silent the pair may have passed to a port there, so the VM stays locked as well.

**Cost.** None.

**Test.** tests/openstack/test_lists_of_members.py.
