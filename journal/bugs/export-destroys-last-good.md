# An export could destroy the last good one

Found by an independent tester (a model), whose part was the clients.

**How it showed.** A nightly export ran against a new, empty store, and replaced the only backup with empty tables. A SQLite
export was read through the earlier file's `-wal`, and showed old rows. A failed write left repair.sql cut off.

**Cause.** Staging made sure that an export was whole, but not that it was worth more than the one it replaced. It took a
database for one file. The OpenStack repair was not staged at all.

**Fix.** The store refuses until a rebuild is ordered and its backup is in. That alone leaves the same loss from a store that
observes, was restored, or was rebuilt with no backup. So the manifest now names the store and its backup, and a folder is not replaced
by an older position, or by another store that has no backup. SQLite is refused beside a `-wal` or `-journal`: deleting those
would damage what the other program has open. The repair writes all its files before it renames any, and replaces only its own.
Its folder is not swapped whole, since the operator's edited gone.txt lives there.

**Tests.** `tests/export/test_last_good.py`, `tests/openstack/test_repair_files.py`. The tester's script for the repair needed a
real dump, since its small one is now refused.

**Cost.** In those cases a job needs a new folder. SQLite and PostgreSQL files are not compared with the earlier ones, and are no backup.
