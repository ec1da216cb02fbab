# A standby forgets whose a volume is

**Found by** an independent tester (a model).

**How it showed.** Three nights after its VM was deleted, a volume went to another project.

**Cause.** Ageing swept the rows on which the owner rested.

**Fix.** The same as [for trimming](owner-forgotten-with-history.md).

**Tests.** tests/export/test_second_loss.py, seen to fail without the fix. The tester's script, unchanged, is now right, and so is
its control.

**Cost.** As there.
