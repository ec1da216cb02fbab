# After one repeated step is abandoned, each later one stays pending too

**Found by** an independent tester (a model). Fixed.

**How it shows.** A script's `start` is uncertain, its plan is run again, and the operator runs `abandon`. Later the VM is stopped, started and stopped, and each plan reads done.
Yet the start of its copy on another host is refused: "an earlier plan may yet start" it.

**The promise.** A step that is done [holds up no rival](done-step-is-pending-again.md).

**Cause.** A repeat stands for good in the agent, which never hears of `abandon`. So `PendingSteps.take` in `agent/core/pending.py` marks every like step as a repeat,
and `end` keeps it since [this fix](repeat-is-credited-with-the-first-result.md).

**Test.** tests/outsider/test_abandoned_repeat_taints_later_steps.py.

**Fix.** Only a first try makes the next one a repeat. An earlier repeat stays pending in the store until `abandon`, and so covers the later tries too. It costs nothing.
