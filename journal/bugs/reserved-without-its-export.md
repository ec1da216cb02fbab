# A repeat reads `reserved` with no export

**Found by** an independent tester (a model), with the script `ledger/reserved_without_its_export`. Fixed.

**How it showed.** The node had lost the export.

**Cause.** Only bindings were checked.

**Fix.** A lost export makes it `uncertain`, where the node lists exports that are not open.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
