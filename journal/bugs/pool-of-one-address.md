# A backup with a pool of one address is now refused

**Found by** an independent tester (a model), part: backups, exports and the fixes to them.

**How it shows.** subnets.csv has `10.1.0.20-10.1.0.29 10.1.0.40` in `allocation_pools`. `rebuild` refuses the whole backup: "write each pool as FIRST-LAST".
Before 737070f it was read, and .40 was given out and .41 was not. The test passes on that source.

**The promise.** None is broken, since docs/backups.md asks for `FIRST-LAST`. But a file that was read rightly is now refused without need.

**Cause.** `_pools` in `backup/limits.py` wants two ends, while the store's `ranges.pool` takes one. `check_pools` now applies it to this column.

**Test.** `tests/outsider/test_pool_of_one_address.py`. It passes with `ROLLCALL_CONTROL=1`, which writes that pool as a range.

**Fix.** `pool_ends` in `model/addresses.py` is the one rule for a word, for the reader and the store. A cell of lone addresses in pairs, such
as `A,B`, is still refused, since it may mean a range.

**The same mistake elsewhere,** found by a developer (a model): `20-99` has no address in it, so it was taken for a name, and the whole subnet was given out.
Such numbers are now refused, also in a column such as `pool` or `pool_start`. `tests/backup/test_exported.py` shows both.

**Cost.** A backup with such numbers must be corrected.
