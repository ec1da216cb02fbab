# `verify` passed a running VM that nova then destroyed

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM that the dump had as deleted turned up between the repair and `verify`.

**Cause.** `verify` started only from nova's undeleted rows.

**Fix.** It also [starts from the domains](../verifying-both-ways.md), and refuses one that nova has as deleted, or lacks.

**Cost.** The repair must be written again.

**Test.** tests/real/machines/test_verify_both_ways.py.

**Rerun.** The tester's script is right on real services. So is its control.
