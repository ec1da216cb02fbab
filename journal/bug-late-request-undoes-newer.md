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

**Still open** (`tests/ledger/test_late_limits.py`, expected to fail). The replica allows 2 s, because its store may not yet have applied what the sender has just
decided at another, and a script that never repeats would fail. So a decision that is repeated and countermanded within those 2 s can still land last.
