# A plan's advice on undoing it misleads

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** A hold named `plan unhold`, which is refused without `--resume`. A stop that only switches autostart off named `plan start`.

**Cause.** `ways_back` went by the action alone.

**Fix.** It says what an unhold needs, and offers no start for a VM that was stopped before. It cost nothing.

**Test.** tests/cli/test_ways_back.py.
