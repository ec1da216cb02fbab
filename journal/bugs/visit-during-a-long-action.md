# A long action hides a VM's visit

**Found by** an independent tester (a model), with the script `ledger/visit_during_a_long_action`. Fixed.

**How it showed.** The VM read `absent` in mid-flight, and its volume was given out.

**Cause.** `Machine.scan` counted lateness from the end of the last action.

**Fix.** `Rhythm` measures from the beginning of one scan to the end of the next. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** After a long action, an `exec` hypervisor with no `journal_s` is unsure for its `gap_s`.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it. An earlier run of the control, on a loaded machine, gave up as too slow.
