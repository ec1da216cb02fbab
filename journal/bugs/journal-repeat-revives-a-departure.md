# A journal's old entry revives a departure

**Found by** an independent tester (a model), with the script `record/journal_repeat_revives_a_departure`. Fixed.

**How it showed.** A deleted VM went back to `moving` when its address was given to a new VM on its first host.

**Cause.** Any change of a row with one of its keys made an entry new.

**Fix.** `Repeats` never tells an entry again that is surely old. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** None.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
