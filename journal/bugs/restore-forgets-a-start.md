# A restore forgot an uncertain start

**Fixed.** Two copies of a VM could run, and write to one volume. Found by reading, then reproduced with real processes.

**How it showed.** A `start` timed out, and its plan ended with `step-uncertain`. The store was restored from a copy made before that.
The VM still read stopped, so the store sent the start of a rival copy. The first start could yet take effect.

**Cause.** Only the plan's run recorded the doubt. An agent did not tell again of an outcome that a store had saved.

**It was not only starts.** With the real agent and store in the simulator, `delete`, `stop`, `link-down`, `unassign` and `detach` all had the hole:
after the restore, the opposite plan removed the other side of the conflict. By reading, the record also went with its run after 1,000 more plans,
and was never made if the agent died in any step but a start.

**Fix.** The machine tells of what it may yet do (`model/pending.py`).

- The agent notes a step's rows in the save that precedes every command. It drops the note if the step is done, refused or has surely failed.
  A later process takes every note for uncertain.
- Each session is told, under the agent's own ids. A rival's step already needs that host's answer, so no store can send one unwarned.
  A silent host refuses it as before, and a late order of the lost history belongs to a session that has ended.
- A note ends when the step's result shows, or its thing has gone. The agent and the store apply that one rule apart, so either may lose its disk.
  The store's list is the host's now, and the two searches through runs and ended rows are gone.
- The notes have a file of their own, so `memory` keeps format 2. A second copy lies with the credentials, for when `state` is lost with the store's history.

| Option that lost | Why |
| --- | --- |
| After a restore, doubt every stopped rival | Only running or deleting it would end that, so no stop of a duplicate could be undone |
| Note a step once it has ended uncertain | An agent that dies in the action leaves no note |
| Note it after the scan, just before the action | A second sync for each step, during which the scan grows old |
| The store believes each report's list | An agent with a new disk would end the doubt |
| A note in the domain's metadata | Only libvirt has any, and a libvirt that hangs is the usual cause |

**A wrong guess: creates.** We took those for covered, by the agent's list of creates and by [eras](../eras.md). But the agent drops an entry once any store has saved its outcome.
After any cold start, a create that had timed out with nothing to show was called `lapsed`, and its address was free again.
Now each of its rows is pending until it shows. That keeps the VM's id, addresses and volumes, and the request stays `uncertain`, as within its own era.
`abandon` ends it, also where only the agent knows of it. The agent never hears of that word, so a wholly new store needs it again.

At first a create was noted only when it ended uncertain, which was [too late for a script's](lapsed-request-makes-its-vm.md).
We also guessed that no step rests on a `link-up` not happening, but a start does. An `unexport` and a leftover's `unbind` got no note, which was [wrong too](../pending-actions.md).

**Cost.** Two small files are replaced and synced for each step. An agent that dies just before an action holds up its rivals needlessly, until that step is repeated.

**What stays.** The doubt [is lost](every-record-of-a-step-is-lost.md) if the store's history, `state` and `credentials` are all lost before any store has heard of it. Even then the new agent waits for the action's program.

**Tests.** Without the fix, 13 of the 15 in `tests/sim/test_pending_steps.py` fail. The other two check a late order, and that a doubt ends.
`tests/outsider/test_restore_forgets_a_start.py` has real processes, and also empties the agent's `state`. It started both copies.
All three tests of `tests/sim/test_pending_creates.py` failed too.
