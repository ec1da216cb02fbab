# A gateway with no row of its own blocked the hand-back

**Found by** an independent tester (a model), on real libvirt. Fixed.

**Cause.** A hypervisor that is its guests' gateway holds that address. `compare` wanted a row for every held address, although the subnet's `gateway_ip` keeps it from being given out.

**Fix.** An address that is tied to no port, card or VM needs no row if the database has it as the gateway, keeps it back, or leaves it out of its pools.
The last two do not excuse dropping a row that the store's backup had, since some clouds give such an address to whoever names it.

**Tests.** tests/handback/test_compare_spellings.py.
