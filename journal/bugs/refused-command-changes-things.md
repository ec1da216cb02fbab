# A command that was refused had changed things

**Found by** an independent tester (a model): `clients/refused_abandon_changes_things`. Fixed.

**How it showed.** `abandon a b` abandoned `a`, and exited with 3.

**Cause.** It sends a decision for each id. `volume kind`, `volume release` and `assign` do so for each 500.

**Fix.** All go through `in_turn`. After a first success, a failure exits with 1 and says how many were saved.

**Tests.** tests/cli/test_true_exit_codes.py.

**Cost.** A script that expects 3 there now gets 1.
