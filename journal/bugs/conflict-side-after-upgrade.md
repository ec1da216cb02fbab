# After the upgrade from 0.3.0, an export could show the other side of a conflict

**Found by** CI, once: `test_crashes_during_the_migration_and_a_disk_from_before_it_lose_nothing[0.3.0]`.

**How it showed.** The export of `vms` after the migration differed from 0.3.0's in more rows than the one new VM. The output did not
say which. The assertion before it had passed, so two replicas agreed, and the audit log and every claim on `v0`, `v1`, `v2` and
`v1999` were unchanged. Those lie on all four hypervisors, and three are in the backup. That rules out a lost report, and leaves
a lost part of the backup or a row that is shown differently.

**Cause.** The test's `v0` is on two hosts, and an export has one row for it. 0.3.0 shows the newest claim, but prefers a host that it
can reach. Today's rule shows the newest that is known to be later than the others. They differ at two moments, and each gives
exactly CI's symptom on real processes, with no crash and nothing lost:

1. **Both reports are in one log entry,** as when a gateway batches behind a slow disk. `latest._follows` compared entries' indexes only,
   so the second row never counted as later, and the first stayed shown for good. With six agents on one gateway and the followers paused,
   it took 36 tries to get such an entry. Then 0.3.0 showed `b` and the new code `d`.
2. **0.3.0 cannot reach the later host** when the test takes its export. It then shows the earlier side. That is the step back which
   today's rule exists to prevent, so here the test was wrong.

CI's output does not tell which of them it met.

**Fix.** Rows are ordered by index and then by row number. The test takes the release's export only once that shows every host as live, and
compares everything as before. Our first change let `v0`'s row be either of its claims. A second reader found that weaker, since the first bug
would have passed it.

**Tests.** tests/ledger/test_twins_in_one_entry.py for the first moment, and
`test_a_conflict_keeps_both_sides_if_the_release_could_reach_only_one` for the second. The first failed before the fix, and the
second failed under the old expectation.

**Cost.** None.

## What did not reproduce it

- The unchanged test, with the differing rows printed, 76 times on the refused code, four to six at a time at a load of 50 to 230.
  No run that got through its set-up differed, and no part of the backup was ever missing. The commit on which CI had passed is no longer in
  the history, so it was not tried.
- At a load over 200, five runs failed earlier: 0.3.0's own `rebuild` timed out on the 37 MB backup.
- 40 runs that only migrated and compared, 16 of them with all agents on one gateway. The twins' reports never shared an entry, which
  nearly made us drop the first explanation.
