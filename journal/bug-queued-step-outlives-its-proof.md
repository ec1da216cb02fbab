# A step that waits at a busy agent deletes a VM's last copy long after the store has learnt that it is the last

Found by an independent tester (a model), whose part was plans, the queue, actions and grants.

**How it showed.** A VM runs on a and b. Six ordinary provisions go to b, whose creates take 10 s each. `resolve vm --keep a` is
applied. Then a's copy is removed, and the VM reads `live` on b. It still does 15 s later, and then b deletes it. No copy is left.
It takes no fault. With no creates in hand the plan lapses. docs/promises.md allows "the few seconds between that call and the
step"; this window is as long as the agent's queue, which holds up to 1,024 orders of up to 30 s each, until the approval expires.

**Cause.** `runs._prove` proves a step once, when it is handed to the agent, which works through its orders in turn. `runs._recall`
takes a step back only from an agent that has gone quiet, never when the proof has aged or the ledger contradicts it. By the code,
the same holds for `unbind` and `unexport` (8 in hand on a host) and for a `create` that has passed `still_holds`.

Not fixed. Test: tests/outsider/test_queued_step_outlives_its_proof.py.
