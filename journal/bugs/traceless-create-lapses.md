# After a cold start, a request reads `lapsed` while its VM is in the air, and then `created`

**Found by** an independent tester (a model). Fixed.

**How it showed.** A create's script exited with 1, and its VM had left for another host, as in
[refused-though-its-vm-migrated](refused-though-its-vm-migrated.md). The request was `uncertain`. Every replica was then killed and started,
well within `gap_s`. The request read `lapsed`: "It has no VM, and will make none. Ask again under a new request id."
Then the VM arrived, and the same request read `created`. With one replica restarted it stays `uncertain` until then.

**The promise.** `lapsed` is final, and means that no VM was or will be made. A caller who follows its advice has two.

**Cause.** `end_doubt` waits for the job's `shows_by`, but `answer` in `queries/provisions.py` does not once the job is `ENDED`.
`_keep_doubts` in `facts/eras.py` passes over such a job, and its agent keeps no pending create.

**Fix.** `answer` says `uncertain` for as long as a job with a `shows_by` is open.

**A restore had the same hole,** by reading. It loses the job, and the agent told the restored store nothing, so the address was free too.
An agent that takes a new generation within `gap_s` of such a create now says that it is unsure, until that gap ends. So does one that restarts.
A pending create would have held less, but only `abandon` ends one.

**Cost.** An advance within `gap_s` of a failed create delays what needs that host's word, for the rest of the gap.

**Tests.** tests/outsider/test_traceless_create_lapses.py, tests/ledger/test_unseen_outcomes.py and tests/agent/test_holds.py.
