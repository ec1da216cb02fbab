# Replacing the backup undoes the operator's releases

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** An address that the backup names was released. `rebuild --replace-backup` then loaded a corrected
backup with the very same row, and the address read `reserved` again.

The test, with its control, is `tests/outsider/test_replaced_backup_undoes_release.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `ledger/parts.py`, `change_backup`, moves `backup_index`, and `absences.is_unreleased` takes every backup row
for newer than any earlier release.

**Fix.** Before a backup is dropped, each of its addresses that a release had freed is noted with the time at which its row came (`absences.keep_releases`).
The same subnet, address and port in a later backup keep that time. Any other row is news, and is reserved. Lists are checked in `tests/ledger/test_replaced_backup.py`.

**Cost.** After a release, replacing the backup looks at each of its unused addresses in one step, and keeps an entry for each that was freed.
