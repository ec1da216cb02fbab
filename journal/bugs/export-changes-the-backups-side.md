# With an export as the backup, `--keep backup` deletes the original

**Found by** an independent tester (a model). Fixed.

**How it showed.** The backup had a VM on host a, and a copy appeared on b. The plan deleted the copy. In a store that was rebuilt from the export, it deleted the one on a.

**The promise.** docs/cli.md: `backup` keeps the side that the backup has.

**Cause.** An export shows the newest side of a conflict, and reading it dropped the verdict. So that side passed for the lost database's word.

**Fix.** Reading an export marks a VM, port or address `one_side` if it was in conflict, moving or disputed. A silent host hides a conflict, and only VMs have `disputed`,
so unreachable ports and addresses are marked too. Such a row names no side, and the plan leaves the conflict out. This holds for exports of earlier releases as well.

**Cost.** Each of those conflicts needs its own `resolve`, or another rule.

**That was not enough.** A second tester (a model) found that a copy is exported as plainly `live` if the original's host has never answered, and so still passed for the backup's side.
Now no row that an agent reported names a side, which also deletes the list of reasons. The export could say where its own backup had each VM, but earlier releases' exports would stay wrong.
So with an export as the backup, `--keep backup` plans almost nothing. An earlier test, that an export from before the conflict names the side, now asserts that it does not.

**Test.** `test_the_side_that_an_export_shows_is_not_the_backups` in tests/export/test_no_surer.py.
