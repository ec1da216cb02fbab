# Readiness counts on a hold that the host cannot do

**Open.** It gives a wrong answer.

**Found by** an independent tester (a model).

**How it shows.** An `exec` script reports a `legacy` daemon, and has the default `actions`, which lack `hold`. Readiness passes, with no subnet blocked.
After the real rebuild and `plan hold`, the host is still not fenced, and a provision is refused.

**Cause.** `rehearsal.rebuild` clears every `legacy`. An agent does not report that it cannot hold.

**Test.** `tests/outsider/test_daemons_of_a_script.py` is expected to fail.
