# A decision that got 503 took effect

**Found by** an independent tester (a model): `clients/decision_with_503_takes_effect`. Fixed.

**How it showed.** A paused follower answered `no-quorum` for a decision that it had passed on.

**Cause.** The same code served before and after proposing, and the manual said that it has no effect.

**Fix.** Such a decision or rebuild gets 503 `uncertain`. So does a call whose store process dies under it, which has no test of its own.

**Tests.** tests/outsider/test_untrue_commands.py.

**Cost.** It is also said where the entry never left the replica.
