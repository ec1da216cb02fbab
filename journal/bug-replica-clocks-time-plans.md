# One replica's wrong clock lets two plans delete both copies of a VM, fails plans, and hides conflicts

**Found by** an independent tester (a model), part: clients' records under load and wrong clocks.

**How it shows.** One replica of three has a wrong time of day. The agents' and the operator's clocks are right.

- It is two hours fast. `resolve --keep a` ends with `step-uncertain`, since the deletion on b may yet happen. The operator then
  runs `resolve --keep b`. With right clocks that lapses: "a step of another plan may yet remove the side that was to stay".
  Now it is carried out, and when the first step lands, no copy is left.
- It is two minutes fast. A step of `resolve` lapses at once with "it needs an answer from a, and got none", if any entry of that
  replica comes before the answer. Steps of `plan leftovers` wait in the same way.
- It is an hour fast, and is put right. A conflict that it reported meanwhile is missing from `rollcall queue`, which is empty.
  By the code that lasts for the hour, and `plan conflicts` leaves it out too.

**Promise.** docs/cli.md: a step lapses if the side that stays goes, it "waits up to a minute", and a conflict reaches the queue
"within 10 s". docs/promises.md lets the time of day judge only approvals, tokens, certificates and overrides, and docs/agents.md
says that the agent's own clock judges an approval's expiry. Both deletions are signed, so promise 1 holds in its letter.

**Cause.** `state.at` is the time of day of whichever replica proposed the latest entry, so it jumps both ways. The ledger measures
with it: `Grounds._may_yet_go`, `PATIENCE_S` in `runs.advance`, `FRESH_S` in `last_calls.awaited`, and `_lasts` in `queries/conflicts.py`.
The last also offers `abandon` at once for a VM in flight, if clocks differ by five minutes (read in the code).
And by the code `_may_yet_go` ends with the approval even with right clocks, although a step that has begun can land later.

**Test.** `tests/outsider/test_replica_clocks_time_plans.py`. With `ROLLCALL_CONTROL=1` every clock is right, and all three pass.
