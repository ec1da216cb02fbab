# A step that waits at a busy agent deletes a VM's last copy long after the store has learnt that it is the last

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** A VM runs on a and b. Six ordinary provisions go to b, whose creates take 10 s each. `resolve vm --keep a` is
applied. Then a's copy is removed, and the VM reads `live` on b. It still does 15 s later, and then b deletes it. No copy is left.
It takes no fault. With no creates in hand the plan lapses. docs/promises.md allows "the few seconds between that call and the
step"; this window is as long as the agent's queue, which holds up to 1,024 orders of up to 30 s each, until the approval expires.

**Cause.** `runs._prove` proves a step once, when it is handed to the agent, which works through its orders in turn. `runs._recall`
takes a step back only from an agent that has gone quiet, never when the proof has aged or the ledger contradicts it. By the code,
the same holds for `unbind` and `unexport` (8 in hand on a host) and for a `create` that has passed `still_holds`.

**Fix.** While a step is with its agent, its grounds are checked again whenever rows change. If they fail, or the kept side falls
silent, the agent's session ends, which drops what it has not begun. Recalling by age alone was not chosen: an agent whose scan
outlasts that age would never act. A change still goes unseen until its own host reports it.

**Cost.** Up to 64 checks for each entry that changes rows, while a plan runs. Not measured.

Tests: `test_a_step_that_waits_at_a_busy_agent_is_taken_back_when_its_grounds_go` in tests/ledger/test_grounds.py, and tests/outsider/test_queued_step_outlives_its_proof.py.
