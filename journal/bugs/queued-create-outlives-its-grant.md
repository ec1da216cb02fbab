# A create that waits at a busy agent gives out an address that the store has long known on another host

**Found by** an independent tester (a model), part: the last fixes.

**How it showed.** Several provisions went to host b, whose creates take 10 s each. While the last one waited, host a reported a VM
with its address, which then read `live` on a. Over 10 s later b began that create, and the client was told `created`. Two VMs had
the address. It takes no fault, only someone who uses the address without asking Rollcall.

**Cause.** `proofs.still_holds` runs only before an order is handed over, and `runs._recall` takes back only the steps of plans.
[The bug about steps](queued-step-outlives-its-proof.md) named creates too, but its fix left them out.

Shown by tests/outsider/test_queued_create_outlives_its_grant.py, which passes with `ROLLCALL_CONTROL=1`.

**Fix.** When a create's turn comes, the agent names it in a report (`intent`) and begins only once that report is saved. The store
runs `still_holds` on that entry. If it fails, the session ends, so the agent never hears "saved", and the job goes back to the planner.
An agent whose lease has run out since must ask again, so a pause cannot make the answer old. What is left is one scan.

Recalling as for steps was not chosen. It checks every waiting create at each entry that changes rows, and each create is such an
entry. Asking also gives the store a record of which creates have begun: see [the outcomes](create-outcome-guessed.md).

**Cost.** One more commit and one more trip to the gateway for each create, in turn on each host. A create that is turned back costs
its host a baseline, and those behind it a new roll call.

**Tests.** The one above, `test_a_create_that_has_waited_gets_no_leave_to_begin_once_its_grant_has_gone` in tests/ledger/test_grants.py,
and `test_the_stores_leave_to_create_does_not_outlast_the_lease` in tests/agent/test_outcomes.py.

Four tests of the agent assumed that a create needs no word from the store, and were changed:

| Test | Change |
| --- | --- |
| `..._an_agent_that_has_become_slow_keeps_its_lease` | Its messages take 7 simulated seconds. It must ask at once, and act in the step in which the store hears. A bind, which needs no leave, must run at once as before |
| `..._a_new_session_waits_for_the_running_command...` | It expects the intent's report too |
| `..._knows_an_outcome_that_the_store_never_heard` | Messages are held from the act on, not from the order. A failure is now told too |
| `..._never_outgrow_the_page` | Creates no longer run unsaved, so the agent fills the page with one intent in each of 24 processes that never report. Further creates must wait |
