# A hold leaves a migrating guest paused for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** An old daemon that is not nova led a migration, and was held. The guest ended up running nowhere.

**Cause.** Only nova's migrations refused a hold, and only as of the last scan.

**Fix.** Any migration does. The sources are read afresh before the signal and again after it. If one has begun in between, the daemons that were just stopped are
resumed, and the hold fails.

**Cost.** Two more readings for each hold.

**From a third machine.** Its agent sees no guest. So the store sends no hold to a controller, switch or storage node while a guest of libvirt that is not nova's is migrating.

**Still open.** A leader that runs on a third hypervisor, and a migration that begins after the last report. With that rule for every hypervisor, any migration would end the plan of a whole cloud.
tests/ledger/test_hold_beside_a_migration.py has the first as an expected failure.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `hold_freezes_migrating_guest` and its control pass.
