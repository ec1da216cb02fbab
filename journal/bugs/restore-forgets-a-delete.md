# A restore forgot an uncertain delete

**Found by** an independent tester (a model). Fixed.

**How it showed.** After a restore, the opposite plan deleted the other copy, and the first delete then took effect.

**Cause.** Only the store's lost history had the doubt.

**Fix.** The agent tells every store. See [pending actions](restore-forgets-a-start.md).

**Cost.** None of its own.

**Tests.** tests/ledger/test_steps_in_doubt.py and tests/sim/test_pending_steps.py. The tester's `restore_forgets_a_delete` ran right afterwards, unadapted, and so did its control.
