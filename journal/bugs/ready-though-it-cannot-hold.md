# Readiness counts on a hold that the host cannot do

**Fixed.** The host's row names such daemons as `unholdable`, and the rehearsal leaves them running.

**Found by** an independent tester (a model).

**How it shows.** An `exec` script reports a `legacy` daemon, and has the default `actions`, which lack `hold`. Readiness passes, with no subnet blocked.
After the real rebuild and `plan hold`, the host is still not fenced, and a provision is refused.

**Cause.** `rehearsal.rebuild` cleared every `legacy`. An agent did not report that it cannot hold.

**Test.** `tests/outsider/test_daemons_of_a_script.py` failed without the fix.
