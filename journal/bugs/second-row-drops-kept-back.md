# A subnet's second row in the backup drops the first one's `kept_back`

**Fixed.** Found by an independent tester (a model), on real processes.

**How it shows.** subnets.csv has two rows for one subnet, as a join with a table of reserved ranges gives. One keeps back
10.1.0.1 to 10.1.0.4, and the other 10.1.0.250 to 10.1.0.254. The backup is taken with no remark, and a new VM gets 10.1.0.2.

**The promise.** docs/backups.md: "Where rows contradict each other, the safer one counts", and what `kept_back` names is never given out.

**The cause.** `safer_subnet` in `facts/backup/contradictions.py` unites gateways and ranges, and intersects pools.
Of `kept_back` it takes the text that sorts last.

**The fix.** The rows' lists are united, in all their parts. A host's `roles` had the same mistake. It costs nothing.

**The tests.** tests/outsider/test_second_row_drops_kept_back.py is the tester's. tests/ledger/test_contradicting_rows.py merges every three of seven kinds of limit, in each order.
Both failed before.
