# A step that two plans queue at once is forgotten after its first effect

**Found by** an independent tester (a model). Fixed.

**How it shows.** Two plans stop one VM. The second step reaches the agent while the script of the first still runs, and both end `step-uncertain`. Once the first takes effect, nothing is pending, and the hand-back names nothing, although the second stop is still queued. Applied in turn, it is named.

**The promise.** docs/agents.md: a step that was uncertain twice may act twice, and stays pending.

**Cause.** `PendingSteps.take` in `agent/core/pending.py` marks a repeat as the order arrives, against `uncertain` alone, and not against the steps in hand.

**Fix.** The steps in hand count too.

**Cost.** If the first of the two fails and the second is done, the second needs `abandon` although nothing is queued.

**Test.** tests/outsider/test_two_plans_queue_one_step.py.
