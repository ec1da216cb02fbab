# After a cold start, a repeated request stops every replica for good

**Found by** an independent tester (a model). Open.

**How it showed.** A create was open when every replica restarted. Its VM was then reported while its caller was repeating the request,
as the manual says to. Every replica's store ended with a `KeyError` in `ledger/jobs.py`, `record`. The entry is committed, so each
store ends there again at every start, also after a restart of all replicas. It happened on plain loopback at the 21st request, and with
40 ms between the replicas by the third, in 4 runs of 4.

**The promise.** Sending the same body again is safe at any replica, at any time. A power cut costs an outage only until every voter is back.

**Cause.** The fix for [created-told-before-saved](created-told-before-saved.md) lets an `Ask` end a job: `_save_found` in
`facts/requests/outcomes.py`. It raises no barrier. The leader sees the same report, and rules `Succeeded` before it has applied that `Ask`.
No row has changed, so the ruling stands, and its job is gone. Any other ruling on that job would do the same, such as `JobAbandoned`.

**A fix to try.** Void the rulings on a job that an `Ask` has ended. Let `record` also pass over a job that is gone, so that a log with
such an entry can be replayed.

**Test.** tests/outsider/test_repeat_outruns_a_ruling.py
