# A step that was done is pending again after its agent restarts, for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** A `plan start` ends `done`. Within 30 to 60 s its agent is killed, and the VM stops, as when the host
crashes. From then on the start of its other copy is refused: "an earlier plan may yet start VM twin on a". `abandon` of the
VM and of the host both say `not-moving`, and `epoch advance` changes nothing. Without the restart, the copy starts.
By reading, a done `stop` or `detach` that the owner undoes returns likewise. Then no `resolve` may keep that side, and the
refusal says that "only that side can be removed".

**The promise.** What the evidence decides is decided with no human (docs/promises.md, 6). The store has saved the step as done.

**Cause.** `PendingSteps.end` in `agent/core/pending.py` asks for no save of a step that is done, since "a later process would
see its result". It does not if the result has been undone. The next agent tells of the step, and `facts/fleet/pending.py`
ends it only by rows.

**Fix.** The agent saves a step's end before it tells of it. If its disk fails, it tells anyway. A needless doubt ends when the step is repeated.

**Cost.** One more save for each step, which its report waits for.

**Test.** tests/outsider/test_pending_steps_of_plans.py
