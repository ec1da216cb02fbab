# A running guest's address reads `absent` in a second subnet that only an agent describes

**Found by** an independent tester (a model). Open.

**How it showed.** On plain libvirt, the backup has `front-v4` (10.1.0.0/24). A switch's script describes the newer `second` (10.2.0.0/24) on the same network.
A running guest's filter names 10.2.0.5. The cloud is `complete`, the address reads `absent` in `second`, and the export has it under `front-v4`.
If the first subnet is called `public`, `get` is right, but the export has the address under a subnet that does not exist. A provision of it is refused.

**The promise.** Promise 5: in a `complete` scope every live address appears exactly once.

**Cause.** [The earlier fix](second-subnets-address-reads-absent.md) gives `Joins` the backup's subnets and the added ones, but not the reported ones.

**A fix to try.** Give it those too, and call `rejoin_subnets` when one's network or range changes.

**Test.** tests/real/machines/test_address_misses_its_subnet.py, with its control.
