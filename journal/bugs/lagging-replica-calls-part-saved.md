# A replica that lagged answered that a backup's part was saved, from its own old state

Found by an independent tester (a model), whose part was the clients.

**How it showed.** One follower's log hung after backup A was observed. The operator observed B, and rebuilt with A. The
follower answered 204 for A's part, and `rebuild` waited for ever.

**Cause.** `part_wanted` confirmed its state with a quorum only if the part seemed to be of another backup.

**Fix.** Only "wanted" is said from memory. Any other answer waits for a linearizable read.

**Test.** `test_a_replica_that_lags_does_not_call_a_part_saved` in `tests/ledger/test_late_requests.py`.

**Cost.** One more round to the leader for each part.
