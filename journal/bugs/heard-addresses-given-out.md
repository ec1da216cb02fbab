# A guest's 65th address, and those of IPv6, are given out

**Found by** an independent tester (a model). Fixed.

**How it showed.** A guest had 70 addresses of IPv4 and one of IPv6 in its host's neighbour cache. After a seal, seven were given to new VMs.

**Cause.** A port held at most 64, and only /proc/net/arp was read.

**Fix.** Both caches are read, and all that is in them is held. The limit now bounds only what the agent remembers once the kernel has forgotten it. The store keeps the
rest `reserved` until a `release`.

**Cost.** The libvirt source always needs `ip`. A guest's temporary addresses of IPv6 are held too.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `heard_addresses_given_out` and its control pass.
