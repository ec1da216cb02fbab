# An agent's restart forgot a detach

**Found by** an independent tester (a model). Fixed.

**How it showed.** The agent restarted while a guest was slow to release a volume. The opposite plan ran, and neither guest kept it.

**Cause.** Of the steps in hand at a restart, the store doubted only a start.

**Fix.** The agent notes each step first: see [pending actions](restore-forgets-a-start.md). Since its disk may be new or old, the store also doubts every step of which a restarted agent says nothing.

**Cost.** A step that its agent never received holds up its opposite too, until it is repeated.

**Tests.** tests/ledger/test_steps_in_doubt.py and tests/agent/test_results.py. The tester's `agent_restart_forgets_a_detach` ran right afterwards, unadapted, and so did its control.
