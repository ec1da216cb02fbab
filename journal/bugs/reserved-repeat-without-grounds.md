# A repeat reads `reserved` on a silent or retired host

**Found by** an independent tester (a model), with the script `ledger/reserved_repeat_without_grounds`. Fixed.

**How it showed.** It did so once its VM had been defined and removed.

**Cause.** Any row of the VM skipped `check_host`.

**Fix.** The host is always checked. Only a VM that is there is spared the check of room.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
