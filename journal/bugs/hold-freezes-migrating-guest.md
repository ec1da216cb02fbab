# A hold leaves a migrating guest paused for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** An old daemon that is not nova led a migration, and was held. The guest ended up running nowhere.

**Cause.** Only nova's migrations refused a hold, and only as of the last scan.

**Fix.** Any migration does. The sources are read afresh before the signal and again after it. If one has begun in between, the daemons that were just stopped are
resumed, and the hold fails.

**Cost.** Two more readings for each hold. A daemon that leads a migration from a third machine is not covered, since its agent sees no guest.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `hold_freezes_migrating_guest` and its control pass.
