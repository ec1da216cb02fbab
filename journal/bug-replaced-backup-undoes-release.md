# Replacing the backup undoes the operator's releases

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** An address that the backup names was released. `rebuild --replace-backup` then loaded a corrected
backup with the very same row, and the address read `reserved` again.

The test, with its control, is `tests/outsider/test_replaced_backup_undoes_release.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `ledger/parts.py`, `change_backup`, moves `backup_index`, and `absences.is_unreleased` takes every backup row
for newer than any earlier release.

Not fixed.
