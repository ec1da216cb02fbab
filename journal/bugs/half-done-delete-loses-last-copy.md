# A half-done delete let the last copy be deleted

**Found by** an independent tester (a model). Fixed.

**How it showed.** A duplicate's `delete` powered it off, and ended uncertain. The operator resolved the other way, and both copies went.

**Cause.** The kept row was compared with the step's in every column, `power` too.

**Fix.** Steps are compared with a row by its key alone. That came with [pending actions](restore-forgets-a-start.md).

**A sibling.** Crossing the cases showed the same comparison in `busy_host`, for a delete that is still running. It goes by the key too now.

**Cost.** None.

**Tests.** tests/ledger/test_steps_in_doubt.py. The tester's `half_done_delete_loses_last_copy` ran right afterwards, unadapted, and so did its control.
