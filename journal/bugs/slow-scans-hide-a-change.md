# Two slow scans hide a change for 54 s

**Found by** an independent tester (a model), with the script `guards/slow_scans_hide_a_change`. Fixed.

**How it showed.** Scans took 27 s of their 30, and a stopped VM read as running for both.

**Cause.** The date was the end of a scan, and the next one added nothing to its age.

**Fix.** The last scan, the rest after it and the present scan share one deadline.

**Cost.** A host whose scans take more than half of their deadline, by several seconds, reads unreachable for part of each. Raise its `timeout_s`. It also rests less between them.

**Tests.** tests/agent/test_slow_work.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
