# A pause within a scan hides a VM's visit

**Found by** an independent tester (a model), with the script `ledger/visit_during_a_pause_in_a_scan`. Fixed.

**How it showed.** The VM read `absent` in mid-flight, and its volume was given out.

**Cause.** The next scan was due from the end of the paused one, so it was never late.

**Fix.** `Rhythm` counts the scans themselves. See [unwatched time and repeats](../unwatched-time.md).

**Cost.** A scan far slower than the usual ones makes its host unsure, as a pause does.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it. Two earlier runs of the script, on a loaded machine, gave up as too slow after reading the VM as `unknown`.
