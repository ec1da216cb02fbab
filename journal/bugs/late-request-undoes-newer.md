# A decision or an order that arrived late undid a newer one

Found by an independent tester (a model), whose part was the clients.

**How it showed.** `attest` ended with exit code 6 on a slow link. The operator repeated it, and later readmitted the host.
Then the first copy arrived, and an address that the silent host could hold was given out. Likewise the slow copy of
`rebuild --observe --backup WRONG` threw away the right backup, which had been loaded since.

**Cause.** Each run of a command drew a new id, and each copy of an order got one from its replica. Nothing in a request
said what its sender had seen.

**Fix.** Decisions and orders have `after`, the log's index when they were made. The ledger keeps the last index at which
each subject was decided (`decisions/lateness.py`), and refuses an older request with `overtaken`. Subjects are hosts, racks,
the roster, the order, the epoch, and otherwise the decision's own terms. A new epoch or backup voids every older decision that
could undo something. A refused decision counts as a word, since `readmit` of a host that is not yet attested means just that.
When old subjects are dropped, requests that are older still are refused. Copies of one order get one id.

Both clients fill in `after` when the caller gives no id. A caller with an id of its own repeats with that id, which counts once.

**Rejected.** An `--id` option works only if the operator uses it. A deadline needs clocks that agree. Refusing on any
decision in between would break scripts that attest hosts side by side.

**A wrong guess.** The tester's script first passed on unfixed code, because no roster was confirmed and everything was
refused. With the fix it passes for a poor reason too: its link now delays the status request, so nothing is sent. It was
run again with a link that passes that request and delays the decision, and the late copy was refused.

**Tests.** `tests/ledger/test_late_requests.py`, `tests/client/test_late_decisions.py`.

**Cost.** One status request before each decision. Of two decisions on one subject that are under way at once, the second is
refused. `rebuild` retries by itself.

**`rebuild --roster`** was two entries, so the roster stayed if the order never counted. It is now one decision, and the ledger carries the order out
with the roster's last slice (`decisions/roster.py`). The API checks that order's signature as it does any other's. The audit log has one record for both.
A roster of over 1,000 hosts is taken in slices. If a rival order lands between two of them, it is refused and not confirmed, but its rows so far stay,
so those hosts are waited for. `rebuild` then tries again by itself. One run of this change's tests stalled on a busy machine with two tests
unfinished, for a reason that was not found.

**A raw decision with no `after`** has the bytes of a new one, but its connection says how early it can have been sent: after the handshake
began, or after the last answer. The replica looks up how far its log had come by then. If the subject has been decided since, it answers 429.
A sender that still waits asks again, which is then fresh, so programs written for 0.3.0 go on. One that has given up does not. A decision that passes
gets the present index as its `after`, so it cannot land late from inside a replica that is cut off either. The test is `tests/outsider/test_late_raw_decision.py`.
It costs one read for each such decision, and a 429 on an idle connection after someone else's word on the same subject.

**Within 2 s.** The replica first allowed 2 s, because its store may not yet have applied what the sender has just decided at another. So a decision
that was countermanded within those 2 s could still land last (`test_so_is_one_that_was_countermanded_at_once`). The next attempt asked whether the newer word had been proposed
before the connection was last heard, by the time of day in its entry. That failed if the other replica's clock was behind. No rule on what the replica then saw could do better:
a healthy script at a lagging store looked the same.

**So the replica now catches up first.** Before a TLS handshake of the API, its store does a linearizable read. Nothing can be sent before the handshake, so whatever the sender had
decided elsewhere is applied by then, and any word that is applied later sheds the request. No clock is compared. The wait is at most 2 s, but a read with no answer from the log ends
after `NO_QUORUM_S`, so only a lag of 1.5 s is sure to be covered. It is skipped while the replica
is not serving. Giving up on it can only add a 429.

**Tests.** `test_also_at_a_replica_whose_clock_is_behind` on real processes, `tests/ledger/test_late_limits.py` and `tests/api/test_catching_up.py`.
A second reader saw that only mocks showed a healthy script passing at a store that lags. `test_one_that_followed_another_passes_although_its_store_lags_and_a_clock_is_wrong`
now stops a real store, and gets 429 without the hold. It judges only a try whose measured lag is within the allowance.

**Cost.** One read for each new connection, a stranger's too. Single runs on an overloaded machine, with one replica's clock a minute behind:

| | Before | After |
| --- | --- | --- |
| The late copy | 200, and it undid the newer decision | 429 |
| 429s in 60 raw decisions in a row, each on a new connection to the next replica | 2 | 0 |
| A raw decision at a replica whose store or log is stopped for 1 s | 200 | 200 |
| Connecting and `GET replica`, median of 31 | 28 ms | 30 ms |
| Connecting and `GET machine`, just after the store or the log is stopped | 0.1 s | 2.1 s or 1.7 s |

A connection that lay idle while its subject was decided on another gets a 429. So may one whose last answer needed no quorum, such as `replica`, if its store lagged.

**Not tried.** Holding each decision's answer for 2 s would do the same with no cost to readers, but would slow every script.
