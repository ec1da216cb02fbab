# A second departure is taken for a repeat

**Found by** an independent tester (a model), with the script `ledger/second_departure_taken_for_a_repeat`. Fixed.

**How it showed.** The VM read `absent` in mid-flight, and its volume was given out.

**Cause.** Entries were counted by their text, without `age_s`.

**Fix.** `Repeats` goes by their number and times. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** None.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it. Two earlier runs of the script, on a loaded machine, gave up as too slow after reading the VM as `unknown`.
