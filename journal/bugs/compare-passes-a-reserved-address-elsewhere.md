# `compare` passed a reserved address on another customer's port

**Found by** an independent tester (a model): `operator/compare_passes_reserved_address_on_another_port`. Fixed.

**How it showed.** The hand-back released that database.

**Cause.** It skipped whatever a reservation holds.

**Fix.** Once the VM is built, the address must be on the port that the export gives it.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** None. Before the VM is built, any port passes, since the caller names it.
