# A journal's repeats keep a deleted VM moving

**Found by** an independent tester (a model), with the script `record/journal_repeat_keeps_deleted_vm_moving`. Fixed.

**How it showed.** Its one departure was in the history three times, after its deletion elsewhere.

**Cause.** Every entry was passed on in its first three runs.

**Fix.** It is passed on once. One that may be new only lengthens the hold. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** None.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
