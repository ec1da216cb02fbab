# A provision in a range of IPv4-mapped addresses never ends, and fills the log

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** `subnet add m --network m --cidr ::ffff:10.3.0.0/120` is accepted. A provision there stays `uncertain` with `unanswered`, and the
log grows by some 200 entries a second. The queue says "Nothing to decide", and `abandon` refuses the VM. Other subnets go on working.

**The promise.** Promise 6, and docs/api.md: sending an uncertain request again tells more.

**Cause.** `canonical_ip` spells a mapped address as IPv4, but `_cidr` in `model/tables.py` keeps the range as IPv6. So no
address that is chosen lies in its own subnet, and the store tries again without end.

**Fix.** `Spaces.allocatable` leaves out `::ffff:0:0/96`, so such a subnet is full, whichever source describes it. No reservation of such an address ever
held, so earlier logs keep their meaning. `subnet add` refuses a range that has nothing else, under `Notes.thorough`.

**Cost.** None.

**Tests.** `tests/outsider/test_mapped_range_never_ends.py`, and `tests/ledger/test_backup_gaps.py` for a backup's range.
