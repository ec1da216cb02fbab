# nova kept a VM's former address, if its copy of the port lagged in the dump

**Found by** [the oracle](../openstack-oracle.md), seed 222, once a lock no longer excused all of a VM's fields. Fixed.

**How it showed.** A port was renumbered just before the dump. After both repairs neutron had the new address, and nova showed the old one, which was free for another VM. nova's metadata tells the guest from the same copy.

**Cause.** The repair rewrote the copy only for a port that it had changed, or whose floating IPs differed. The event that refreshed the copy was lost with the database.

**Fix.** Each copy's addresses are compared with its port's. **Cost.** Every copy is decoded, which was not timed.

**Test.** The last in tests/openstack/test_network_cache.py.
