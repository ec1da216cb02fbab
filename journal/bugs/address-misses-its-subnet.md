# A running guest's address reads `absent` in a second subnet that only an agent describes

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, the backup has `front-v4` (10.1.0.0/24). A switch's script describes the newer `second` (10.2.0.0/24) on the same network.
A running guest's filter names 10.2.0.5. The cloud is `complete`, the address reads `absent` in `second`, and the export has it under `front-v4`.
If the first subnet is called `public`, `get` is right, but the export has the address under a subnet that does not exist. A provision of it is refused.

**The promise.** Promise 5: in a `complete` scope every live address appears exactly once.

**Cause.** [The earlier fix](second-subnets-address-reads-absent.md) gives `Joins` the backup's subnets and the added ones, but not the reported ones.

**Fix.** An address that no listed or added subnet of its network holds is joined to the one reported subnet that does. After each entry that changes such a range, the rows concerned are renamed.
Calling `rejoin_subnets` there would have rebuilt every index of the backup for each switch's report, so the ranges have an index of their own.

At first the address then read `absent` under the hypervisor's own id, as tests/ledger/test_made_up_bindings.py showed. A read now follows the join.

**Cost.** Such an entry reads that network's addresses. Not measured.

**Tests.** tests/ledger/test_second_subnets.py, and tests/real/machines/test_address_misses_its_subnet.py, with its control.
