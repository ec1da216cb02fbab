# A deletion that a script lists one run early loses its cause

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script with no `journal_s` lists a VM as `deleted` in a run whose tables still have it. The next runs list that again,
and lack the VM. Its volume is then refused with `volume-taken`, "nobody saw that deleted", which asks for `volume release`.
10e35fd7 gives the volume out. So does this version if the tables and the change come in one run. Nothing is given twice.

**The promise.** "A repeat does no harm" (docs/machines.md), and what the evidence decides needs no human.

**Cause.** `Repeats._tell` tells an early deletion once more only if `recalls_s` is above 0. So the row comes back, and leaves with no cause.

**Fix.** It is told again if the very next run still lists it, has lost those rows with no other entry for them, and has no `lost_events`.
A log that still has the deletion would have any later departure too, whether or not it states a `journal_s`.

**Cost.** None.

**Tests.** tests/outsider/test_early_deletion_loses_its_cause.py, which failed before, and tests/machines/test_unwatched.py.
