# Under OVN, a VM that had moved to a silent host lost its port to its former host

**Found by** [the oracle](../openstack-oracle.md), seed 3009, on Zed. Fixed.

**How it showed.** The repair bound the port to the silent host, as OVN had it. After the hand-back it was bound to the former host, and `DOWN`.

**Cause.** The VM kept the dump's host. nova-compute's periodic task binds the ports of each VM on its record to itself, also if the VM is locked in `ERROR`.

**Fix.** An unseen VM gets the host to which OVN binds its ports. It stays locked.

**Cost.** Until a second repair, placement and cinder have it on its former host.

**Test.** tests/openstack/test_northbound.py.
