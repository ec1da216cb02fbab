# An address on a network that the backup does not know is not held in the range that it fits

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** One host's `networks` calls a bridge `Front`, and the backup `front`. A newer guest there has 10.0.0.1 in its filter, which fits
only the range of `front`. Another host gives 10.0.0.1 to a new VM. This was seen in the ledger, with rows from the agent's code.

**The promise.** docs/machines.md: "when a plain guest's address fits only another network's range, it is held in every subnet."

**Cause.** `Joins.subnet` returns at once if the backup has no range of that IP version on the reported network.

**Fix.** An address that does not fit its subnet is a doubt, and a network that the backup lacks has no range to fit. So it is treated like any other
that fits only another network's range, and is held in every subnet.

**Cost.** So are the addresses of a network that is truly newer than the backup, if they lie in an older one's range. Adding it to the backup ends that.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_an_address_that_fits_only_another_networks_range_is_held`.
