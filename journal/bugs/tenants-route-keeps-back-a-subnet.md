# A tenant's routes kept back a whole external subnet

**Found by** a developer (a model), by reading. Fixed.

**How it showed.** On real OVN, a router had a route to each half of its gateway's subnet. The agent reported both halves in `kept_back`, so no address there could be given out.

**Cause.** Every block that a switch's routers name was kept back. Any project may put a router on an external network, and chooses its routes.

**Fix.** A router that is reached through a gateway port of neutron's keeps back single addresses, and no block. neutron itself gives out addresses under such a route.

**Cost.** None.

**Test.** The last in tests/real/machines/test_unheld_addresses.py.
