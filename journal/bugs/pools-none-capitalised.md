# `NONE` opened a whole subnet

**Found by** an independent tester (a model): `clients/pools_none_capitalised`. Fixed.

**How it showed.** `NONE` in `allocation_pools` limited nothing.

**Cause.** Only `none` was known, and any other word passed for the name of a pool.

**Fix.** It is refused. Reading it as `none` was rejected, since Python writes `None` for an empty cell.

**Tests.** tests/backup/test_limits_are_kept.py.

**Cost.** Such a backup must be corrected.
