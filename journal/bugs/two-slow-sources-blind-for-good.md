# Two slow sources make their agent blind

**Found by** an independent tester (a model), with the script `guards/two_slow_sources_blind_for_good`. Fixed.

**How it showed.** Each took 3 s of its 5.

**Cause.** A scan's deadline was the largest `timeout_s`, though sources are read in turn.

**Fix.** It is their sum.

**Cost.** A hang on such a host is noticed later.

**Tests.** tests/machines/test_unwatched.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
