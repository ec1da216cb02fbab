# A host that once lost `state` blocks its subnets after a later restore

**Found by** tests/outsider/test_requests_through_restores.py, after [the fix for forgotten steps](every-record-of-a-step-is-lost.md). Fixed before any release.

**How it showed.** The agents lost `state` in one restore. The same copy was restored again, and no address was given out until `abandon HOST`.

**Cause.** The store spared a host only if it saw the agent come back without its state. Here only the lost history had seen that.

**Fix.** An agent keeps a copy of its steps with its credentials. So the store spares each that has the folder and the certificate of its last report, and a generation.

**Rejected.** Letting the test's operator run `abandon`, as the queue asked. The doubt was needless, so the system was changed and the test was not.

**What failed.** The folder's inode and the certificate alone were not enough: both folders can be lost, and the same certificate put back. Two cases of tests/sim/test_pending_steps.py showed that.
So the agent also tells when its key's file last changed, which no copy keeps.

**Cost.** After a `chown` of that file, a loss of `state` around a cold start needs `abandon`.
