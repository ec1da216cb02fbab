# A caller that goes on asking makes the hand-back fail

**Fixed:** only a job with an order in flight counts as draining.

**Found by** an independent tester (a model).

**How it shows.** Provisioning is closed and has drained. A scheduler still sends requests, which are all refused.
If one is in the log just as the release comes, `handback --backup` exits 3 with `not-drained`, after its export and comparison.

**Cause.** `handing_back.draining` counts jobs that were asked after the close, and can never be granted.

**Test.** `tests/handback/test_late_callers.py`.
