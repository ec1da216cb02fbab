# A new VM gets the address of its host's router

**Found by** an independent tester (a model). Fixed.

**How it showed.** The default gateway was on a bridge of `networks` and in the ARP cache. The backup had no `gateway_ip`, and the address was given out.

**Cause.** Entries of the cache counted only under a guest's MAC, and no route was read.

**Fix.** Every neighbour and default gateway on such a device is held. An entry that was seen to be a local guest's is let go with that guest, since the kernel may keep
it for ever.

**Cost.** Up to three runs of `ip` in each scan. The entry of a guest that left before the agent started holds its address until it is flushed.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `neighbour_on_bridge_given_out` and its control pass.
