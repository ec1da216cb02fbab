# After an upgrade, an attachment that came late explains away another VM's export, and that VM reads absent

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** The backup has v5 with a shared volume. v5 is on no host, and the volume is exported to b. Under
0.3.0, a new VM on b attaches it after b's first report. After the upgrade v5 reads `absent` and its address `reserved`.
Both read `unknown` if 0.4.0 took the reports.

The test, with its control, is `tests/outsider/test_upgrade_takes_rows_for_first.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** `rollcall_v04/from_v03/convert.py`, `_lots`, builds each `Provenance` from the seven old fields, so `first` is True
(and `after` 0) for every row, even those with `sequence` above 1. `ledger/latecomers.py`, `_came_before`, goes by
`first`.

**Fix.** `convert._origins` takes only a source's earliest report, if it began a session, for its first.

**Cost.** None.
