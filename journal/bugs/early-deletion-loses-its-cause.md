# A deletion that a script lists one run early loses its cause

**Found by** an independent tester (a model). Open.

**How it showed.** A script with no `journal_s` lists a VM as `deleted` in a run whose tables still have it. The next runs list that again,
and lack the VM. Its volume is then refused with `volume-taken`, "nobody saw that deleted", which asks for `volume release`.
10e35fd7 gives the volume out. So does this version if the tables and the change come in one run. Nothing is given twice.

**The promise.** "A repeat does no harm" (docs/machines.md), and what the evidence decides needs no human.

**Cause.** `Repeats._tell` tells an early deletion once more only if `recalls_s` is above 0. So the row comes back, and leaves with no cause.

**A fix that failed.** We told it again if the very next run still listed it and had lost those rows. An independent tester (a model) then
[had a living VM's volume given out](old-deletion-explains-a-migration.md). A script that lists only deletions prints the same runs for a VM that was made again and has migrated.
So no fix is possible without `journal_s`. Such a script should read its log before its tables.

**Test.** tests/outsider/test_early_deletion_loses_its_cause.py
