# A store that has dropped its backup replaces its own richer export

**Found by** an independent tester (a model). Fixed.

**How it showed.** A store exported to a folder. After `rebuild --replace-backup` with no backup, the same `export` command replaced that folder and exited 0.
The new export lacked a running VM's owner, and a VM on a host that never reported. A scheduled export would do this unasked, and leave nothing to undo the mistake with.

**The promise.** docs/export.md: an export "does not replace a folder or SQLite file that may know more than it does".

**Cause.** `why_poorer_than` in `export/archive.py` compares rows only for another store, and not when the same store has another backup or none.

**Fix.** Rows are also compared if the same store has another backup. That is left out for one that a standby took, which has had its own check:
or each deleted VM would stop a standby's nightly export.

**Cost.** After `--replace-backup`, the first export may need a new folder or `--trust-backup`, even if the dropped backup was the wrong one.

**Test.** tests/outsider/test_own_poorer_export_replaces.py.
