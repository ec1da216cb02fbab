# A repeat reads `reserved` while a migrating VM has its address

**Found by** an independent tester (a model), with the script `suspects/reserved_beside_a_moving_rival`. Fixed.

**How it showed.** It did so once the reserved VM was defined.

**Cause.** `reservations._rival` had a short list of its own, of current claims.

**Fix.** It asks the [one list of holders](../holders.md).

**Cost.** More repeats read `uncertain`.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
