# A site's table with `state`, `reason` and `source` loses rows as if it were an export

**Found by** an independent tester (a model). Fixed.

**How it showed.** An address manager's ips.csv has those three columns, and a printer whose `state` is `absent`. The row is dropped, and its address
is `created` for a VM. With `reason` called `comment`, the address is refused.

**The promise.** docs/backups.md: further columns are kept as attributes; only an export is read without its `absent` rows.

**Cause.** `strip_verdicts` in backup/leftovers.py goes by three columns, where `is_exported` asks for five and then a manifest. By reading, a
volumes.csv of that shape loses its `source` paths too.

**Fix.** Rows are dropped only from a table that has all five of an export's columns, or lies in an export's folder.

**Tests.** tests/backup/test_limits_are_kept.py, which has the tester's case in one process.

**Cost.** None known.
