# `compare` went against the operator's word on a volume

**Found by** an independent tester (a model): `operator/compare_goes_against_volume_kind`. Fixed.

**How it showed.** After `volume kind single`, it failed the store's export and passed a database that would attach the volume twice.

**Cause.** It filled blanks from the backup alone.

**Fix.** It uses `declared_multiattach`, as the export does.

**Tests.** tests/handback/test_compare_changes.py.

**Cost.** None.
