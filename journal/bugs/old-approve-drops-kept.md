# A plan that 0.3.0's `approve` signs loses its guard, and deletes a VM's last copy

Found by an independent tester (a model), whose part was the operator's tools.

**How it showed.** 0.4.0 drafted `resolve vm v --keep a`, and 0.3.0 approved the file, as on a signing machine that was
not upgraded. The copy on a then went, and the store heard of it. 0.4.0's `apply` deleted the last copy, on b, with no
warning. With 0.4.0's `approve` the plan stops.

The test, with its control, is `tests/outsider/test_old_approve_drops_kept.py` (set `ROLLCALL_ALL_ESTATES=1`).

**Cause.** Steps gained `kept`, but the plan file's `format` is still 1 and approvals are still `approval/1`. 0.3.0
skips the field and saves the plan without it, and `ledger/runs.py`, `_send`, checks nothing if `kept` is empty.

**A first fix** had the store refuse every approval that does not sign its plan's length. The test passed, but the refusal said to
approve again, and that would have signed the file from which 0.3.0 had removed `kept`. It also ended 0.3.0's `plan leftovers`,
which needs nothing that it drops.

**Fix.** Plan files have format 2, which 0.3.0 refuses. A file of format 1, or an older approval, is refused if it has a `delete`,
`detach`, `unplug` or `unassign`: without `kept`, these cannot be told from the removal of a duplicate.

**More tests.** The two on older releases in `tests/ledger/test_grounds.py`.

**Cost.** Those plans need this release's `rollcall`, also on the machine that signs.
