# A plan that 0.3.0's `approve` signs loses its guard, and deletes a VM's last copy

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** 0.4.0 drafted `resolve vm v --keep a`, and 0.3.0 approved the file, as on a signing machine that was
not upgraded. The copy on a then went, and the store heard of it. 0.4.0's `apply` deleted the last copy, on b, with no
warning. With 0.4.0's `approve` the plan stops.

The test, with its control, is `tests/outsider/test_old_approve_drops_kept.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** Steps gained `kept`, but the plan file's `format` is still 1 and approvals are still `approval/1`. 0.3.0
skips the field and saves the plan without it, and `ledger/runs.py`, `_send`, checks nothing if `kept` is empty.

Not fixed.
