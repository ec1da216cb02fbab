# A thousand later plans made the store forget a start

**Found by** an independent tester (a model). Fixed.

**How it showed.** A start ended uncertain. After 1,000 more plans, its rival was started.

**Cause.** The doubt was part of the plan's record, which is evicted.

**Fix.** It is part of its host's record. See [pending actions](restore-forgets-a-start.md).

**Cost.** None of its own.

**Tests.** tests/ledger/test_steps_in_doubt.py. The tester's `later_plans_forget_uncertain_start` ran right afterwards, unadapted, and so did its control.
