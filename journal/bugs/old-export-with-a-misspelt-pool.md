# An export of 0.3.0 with a misspelt pool makes its subnet read as full

**Found by** an independent tester (a model), part: backups, exports and the fixes to them.

**How it shows.** 0.3.0 kept a backup's `allocation_pools` as plain text, and exported it as it came. Such an export is taken with no note. With
`10.1.0.20 - 10.1.0.99`, the subnet gives out .20 and .99 and is then `subnet-full`. With neutron's `[{"start": …, "end": …}]` it is full at once.
Both were seen with an export that 0.3.0 itself wrote. In a plain backup, the first cell is read and the second refused.

**The promise.** Promise 6, and docs/backups.md: "A pool that is not written as `FIRST-LAST` … is refused".

**Cause.** `_encode` in `backup/read.py` skips `check_pools` for every export, since "an export's cells mean what they did". In 0.3.0 they meant nothing.

**Test.** `tests/outsider/test_old_export_with_a_misspelt_pool.py`. It passes with `ROLLCALL_CONTROL=1`, which leaves out the export's columns.

**Fix.** An export's pools are read by the rule of any backup. It may be the only backup, so it is never refused for one. `respell` in
`model/pools.py` reads neutron's JSON, a CIDR, a long dash and `10.1.0.20-99`. A cell that is still unreadable allows no more than it did,
and a note says how to correct it. `tests/backup/test_exported.py` has each form.

**Cost.** An export whose cell is rewritten gets another id. A store that has such a cell already keeps it, as stored logs keep their meaning,
until `rebuild --replace-backup`.
