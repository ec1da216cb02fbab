# `compare` passed a subnet that only the database has

**Found by** an independent tester (a model): `operator/compare_passes_subnet_only_in_database`. Fixed.

**How it showed.** A replaced subnet, with the range of its successor, passed.

**Cause.** It never went through the database's subnets.

**Fix.** One that overlaps a known subnet of its network is a finding. Any other still passes, since a new subnet with no port shows on no machine.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** None.
