# `get volume` names a former owner

**Found by** an independent tester (a model). Fixed.

**How it showed.** With an export as the backup, `get volume` showed its `last_project`, although another project's VM had the volume by then.

**The promise.** Promise 3: the backup never outranks a newer report.

**Cause.** A reading takes from the backup every attribute that the report lacks, unless it is listed as a mark. `last_project` was not listed.
Nor were `unheld` and `snapshots`, which an agent leaves out when there are none.

**Fix.** All three are marks. A reading has no `last_project`, as in a store with any other backup. Grants and exports work it out anew.

**Test.** The last two in tests/export/test_no_surer.py.
