# An address that a port holds under another subnet's id still reads `absent`

**Found by** an independent tester (a model), part: loss of data and the last changes. It is what [an earlier fix](stray-witness-reads-absent.md) left.

**How it shows.** A running VM's port is on the network of subnet s. Its host reports 10.1.0.5 under t, as held (`witness=true`). Under s the address is `absent`:

1. if nobody describes t, and no port claims an address under it;
2. if t states another network, until the store's first decision or provision. A rebuild with no roster is neither;
3. in an export, if t states another network and s has a released row for the address. `get` says `reserved`.

No fault is needed. A provision of the address is refused with `ip-taken`.

**The promise.** Promise 4. An address that is taken in one overlapping subnet [is taken in all](../../docs/evidence.md#3-addresses-belong-to-a-network).

**Cause.** In turn:

1. `HeldAstray._strays_on` keeps only described subnets, and `Spaces` places an undescribed one only by its claims. So `identity.locate` never looks at t, although `proofs._namer` does.
2. `HeldAstray.find` returns nothing until an entry sets `across`. Only `apply` needs that, and `Begin` does not set it.
3. `census.to_show` asks `locate` only for subnets that overlap by `Spaces`.

**Fix.** It came with [another](stray-witness-is-unbound.md), made at the same time: a subnet that only a witness puts on a network is now among its `possible_neighbours`,
whether anybody describes it or not, and without waiting for `across`. Reads and exports both ask those. It costs nothing beyond that fix.

**Test.** `tests/outsider/test_held_address_still_reads_absent.py` has each case. All three failed before.
