# After a cold start, a repeated request stops every replica for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** A create was open when every replica restarted. Its VM was then reported while its caller was repeating the request,
as the manual says to. Every replica's store ended with a `KeyError` in `ledger/jobs.py`, `record`. The entry is committed, so each
store ends there again at every start, also after a restart of all replicas. It happened on plain loopback at the 21st request, and with
40 ms between the replicas by the third, in 4 runs of 4.

**The promise.** Sending the same body again is safe at any replica, at any time. A power cut costs an outage only until every voter is back.

**Cause.** The fix for [created-told-before-saved](created-told-before-saved.md) lets an `Ask` end a job: `_save_found` in
`facts/requests/outcomes.py`. It raises no barrier. The leader sees the same report, and rules `Succeeded` before it has applied that `Ask`.
No row has changed, so the ruling stands, and its job is gone. Any other ruling on that job would do the same, such as `JobAbandoned`.

**Fix.** An `Ask` that saves an outcome raises the barrier, which voids every ruling on its way. No release wrote such a log, so `record` stays strict.

**Cost.** The leader judges once more for each request that a repeat ends.

**Tests.** tests/outsider/test_repeat_outruns_a_ruling.py, and the order itself in tests/ledger/test_unseen_outcomes.py.
