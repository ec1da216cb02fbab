# An upgrade from 0.5.0 forgot an uncertain start

**Found by** an independent tester (a model). Fixed.

**How it showed.** A start was uncertain in a snapshot of 0.5.0. After the upgrade, its rival was started. No release had this bug.

**Cause.** `Run.uncertain` was dropped when hosts got their own lists, and msgspec passes over an unknown field.

**Fix.** The field is back. Loading a snapshot moves its steps to their hosts, but for those whose rows show that they are over.

**Cost.** None.

**Tests.** tests/ledger/test_steps_in_doubt.py, and tests/outsider/test_upgrade_forgets_a_start.py, which runs the real 0.5.0.
