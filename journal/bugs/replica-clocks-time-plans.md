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

**Cause.** `state.at` was the time of day of whichever replica proposed the latest entry, so it jumped both ways. The ledger measured
with it: `Grounds._may_yet_go`, `PATIENCE_S` in `runs.advance`, `FRESH_S` in `last_calls.awaited`, and `_lasts` in `queries/conflicts.py`.
The last also offers `abandon` at once for a VM in flight, if clocks differ by five minutes (read in the code).
And by the code `_may_yet_go` ends with the approval even with right clocks, although a step that has begun can land later.

**Fix.** The leader's list of leases already carried the time that had passed by its steady clock. `ledger/clock.py` adds those up, and
everything that measures uses it. `state.at` is now only shown. An uncertain step no longer expires: it protects the other side until its own row has left its host.

**Cost.** The ledger keeps ten minutes of ticks, about 600 pairs. After a step that never lands, `resolve` cannot keep that step's side, and the other one
has to be removed by hand. After an upgrade, a long migration reaches the queue five minutes later.

**Wrong turn.** Dating an entry by the tick before it was simpler, but would list a conflict up to a second sooner than it should.

**Tests.** `tests/outsider/test_replica_clocks_time_plans.py`, and `test_an_uncertain_step_outlasts_its_approval_until_its_row_has_gone`.
With the earlier rule put back into `_may_yet_go`, its case `False` fails: the second plan sends `delete` to `a`. With a step that never ends, its case `True` fails.
