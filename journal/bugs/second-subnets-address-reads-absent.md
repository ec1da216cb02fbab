# A running guest's address reads `absent` in its network's second subnet, which is `complete`

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, network `front` has the subnets `front-v4` (10.1.0.0/24) and `second` (10.2.0.0/24). A running guest's filter names 10.2.0.5.
In `second`, which is `complete`, it reads `absent`, and `list ip --subnet second` is empty. The export has it under `front-v4`, outside that range.
If the backup has the address, the export and the feed have it twice.

The same happens to a reserved VM in a subnet from `subnet add`. If the first subnet is called `public`, `get` is right there, but the list and the export are not,
and the queue says that `front-v4` "was probably added in a history that is lost". A provision of the address is refused.

**The promise.** Promise 5: in a `complete` scope every live address appears exactly once. Promise 4: `absent` is for what no host has.

**Cause.** The agent reports all of a network's addresses under `NETWORK-v4`. `Joins.subnet` in facts/backup/joins.py keeps that id if the backup has it, whatever the range,
and it knows no added subnet. `identity.locate` looks only in subnets whose ranges overlap.

**Fix.** An address is joined to the one subnet of its network that has its range, whether the backup has that or an operator added it.
Adding or dropping a subnet renames the rows concerned at once. So does loading a snapshot of 0.5.0, or an agent's later removal would miss its row.

**Cost.** Such a change reads the addresses of every network that has several subnets. Not measured.

**Test.** tests/ledger/test_second_subnets.py. Ten of its twelve cases failed before.
