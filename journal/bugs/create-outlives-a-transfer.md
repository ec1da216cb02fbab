# A create gives a volume to its former owner

**Found by** an independent tester (a model), with the script `suspects/create_outlives_a_transfer`. Fixed.

**How it showed.** The node reported a new project while the request waited, and the VM was made all the same.

**Cause.** `still_holds` did not check the owner.

**Fix.** It does, against the project that was granted. So does a repeated reservation.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
