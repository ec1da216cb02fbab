# A moving VM's address reads `reserved` under an overlapping subnet

**Found by** an independent tester (a model), on real processes, with no fault.

**How it showed.** A subnet had been made again under a new id, and the backup had a deleted VM's address under the old one. A running VM had that address, so it read `live` under both.
While the VM was between hosts, it read `reserved` under the old id, with the deleted VM's port. It was not given out.

**Cause.** `identity._among_neighbours` looked at other subnets only if one had a current holder, or if its own answer was `absent`.

**Fix.** A `reserved` address also gives way to one that is `moving`.

**A regression.** Lists and exports leave out a row if a read answers with another subnet's. So a second tester (a model) lost a running guest's unseen address from an export, while another VM with that address was moving.
The same had always happened while that other VM ran. Such a row now stays, so the export has the address under both subnets.

**Cost.** One more look-up for each reserved address of an overlapping subnet. It was not timed.

**Test.** The last two in tests/ledger/test_addresses.py failed without the fix. The tester's script is right.
