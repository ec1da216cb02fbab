# A moving VM's address reads `reserved` under an overlapping subnet

**Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** A subnet had been made again under a new id, and the backup had a deleted VM's address under the old one. A running VM had that address, so it read `live` under both.
While the VM was between hosts, it read `reserved` under the old id, with the deleted VM's port. It was not given out.

**Cause.** `identity._among_neighbours` looked at other subnets only if one had a current holder, or if its own answer was `absent`.

**Fix.** A `reserved` address also gives way to one that is `moving`.

**Cost.** One more look-up for each reserved address of an overlapping subnet. It was not timed.

**Test.** The last in tests/ledger/test_addresses.py failed without the fix. The tester's script is right.
