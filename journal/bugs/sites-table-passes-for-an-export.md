# A site's table with `state`, `reason` and `source` loses rows as if it were an export

**Found by** an independent tester (a model). Open.

**How it showed.** An address manager's ips.csv has those three columns, and a printer whose `state` is `absent`. The row is dropped, and its address
is `created` for a VM. With `reason` called `comment`, the address is refused.

**The promise.** docs/backups.md: further columns are kept as attributes; only an export is read without its `absent` rows.

**Cause.** `strip_verdicts` in backup/leftovers.py goes by three columns, where `is_exported` asks for five and then a manifest. By reading, a
volumes.csv of that shape loses its `source` paths too.

**A fix to try.** Use `is_exported` in both.

**Test.** tests/outsider/test_sites_table_passes_for_an_export.py, with its control.
