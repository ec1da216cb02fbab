# `compare` passed a database that had lost reported pools and gateways

**Found by** an independent tester (a model): `operator/compare_passes_lost_pools_and_gateway`. Fixed.

**How it showed.** That control plane would have given out a router's address.

**Cause.** It checked them only for the backup's subnets, and pools only if no machine reported any.

**Fix.** It checks every known subnet, against what machines report or else the record.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** None.
