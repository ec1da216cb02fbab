# Every action is pending until its result shows

**The problem.** The [first fix](bugs/restore-forgets-a-start.md) listed the actions that get a note. We had left out `bind`, `export` and the removal of leftovers,
on the guess that nothing rests on them. An independent tester (a model) showed that [a grant](bugs/uncertain-bind-is-forgotten.md) and
[a running VM](bugs/late-unexport-cuts-off-a-new-vm.md) do. It also showed that a note's end was taken for [a create's success](bugs/deleted-half-made-vm-is-created.md).

**The decision.**

- The list of actions is now the table of results in `model/actions.py`, by which an agent judges `done`. Only actions on daemons have no note: each scan tells which run.
- The agent notes an order before it runs. The store notes it too, in one place, `ledger/tasks.py`: if it ends uncertain, or its agent restarts with no word of it.
  An era's end keeps the orders in hand for that check.
- `rules/grants/records.py` says what a pending change to a binding or an export forbids. The queue and the hand-back name every pending action.
- `abandon` takes an address or a volume. The agent goes on telling, so the store keeps that word. A note has its order's id, so the word covers no later order.
- A create that is over but was never seen to finish leaves a mark under its first port. It holds nothing, but stops the store from inferring what it did not see.
- A script may have queued a step twice, if both tries were uncertain. The first result then ends only the first note. The second stays until `abandon`.
- A create that only its agent knows of holds its room.

| Option that lost | Why |
| --- | --- |
| Note only the bind that is next | It needs a sync of its own for each bind. And after a restart the store must doubt all that were sent anyway |
| After a cold start, doubt every create in hand whose agent has restarted | Tried. Seed 102 of `restores` then needed a human, although the agent's disk showed that the create was over |
| Count a repeated step's results | The agent and the store see different parts of the history, so their counts would differ |
| Mark a broken create by its VM's id | Another request may use that id after a refusal |

**A fault test that was wrong.** In seeds 7 and 103 of `restores`, the store is restored to a moment when a create had leave, and that host loses its disk.
The simulator demanded `lapsed` with no human. But the evidence is then the same as for a create that is still under way, whose address would go out twice.
It already excused a lost disk while the order was open. `tests/sim/doubts.py` now excuses one where a restore has opened it again. No check of safety changed.

**A second one.** `tests/sim/test_feed.py` checks that its four seeds tell of some deletion. The further saves changed their stories. Under `medium`, only one VM that
billing knew was then deleted, and it was told as `absent`, as before. No promise broke. The test keeps those seeds and every check, and adds seeds until one tells of a deletion.

**Cost.** A registrar or storage node writes two small files for each batch of orders. We did not measure that.
If its agent dies, what it had in hand is held until the request repeats the order, which it does by itself. If the request has ended too, that takes `abandon`.

**What stays.** A repeat that is done ends the doubt of an earlier try, so a script must carry out its orders in turn.
The doubt is still lost with [every record of it](bugs/every-record-of-a-step-is-lost.md).

**Tests.** `tests/sim/test_no_action_is_forgotten.py` crosses 13 actions with 12 losses, and fails for an action that has no case.
`tests/ledger/test_pending_records.py` has a new store, and what is still allowed. Without the change to `made.py`, 20 of the 36 in `tests/ledger/test_broken_creates.py` failed.
