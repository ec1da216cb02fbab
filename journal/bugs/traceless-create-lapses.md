# After a cold start, a request reads `lapsed` while its VM is in the air, and then `created`

**Found by** an independent tester (a model). Open.

**How it showed.** A create's script exited with 1, and its VM had left for another host, as in
[refused-though-its-vm-migrated](refused-though-its-vm-migrated.md). The request was `uncertain`. Every replica was then killed and started,
well within `gap_s`. The request read `lapsed`: "It has no VM, and will make none. Ask again under a new request id."
Then the VM arrived, and the same request read `created`. With one replica restarted it stays `uncertain` until then.

**The promise.** `lapsed` is final, and means that no VM was or will be made. A caller who follows its advice has two.

**Cause.** `end_doubt` waits for the job's `shows_by`, but `answer` in `queries/provisions.py` does not once the job is `ENDED`.
`_keep_doubts` in `facts/eras.py` passes over such a job, and its agent keeps no pending create.

**A fix to try.** Let `answer` say `uncertain` for as long as a job with a `shows_by` is open.

**Test.** tests/outsider/test_traceless_create_lapses.py
