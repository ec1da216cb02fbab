# A hold leaves a migrating guest paused for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** An old daemon that is not nova led a migration, and was held. The guest ended up running nowhere.

**Cause.** Only nova's migrations refused a hold, and only as of the last scan.

**Fix.** Any migration does. The sources are read afresh before the signal and again after it. If one has begun in between, the daemons that were just stopped are
resumed, and the hold fails.

**Cost.** Two more readings for each hold.

**From a third machine.** Its agent sees no guest. So the store sends no hold to a controller, switch or storage node while a guest of libvirt that is not nova's is migrating.

A third hypervisor falls under the same rule, unless all its daemons are OpenStack's. So on plain libvirt any migration ends the plan, and the rest must be held by another.
tests/ledger/test_hold_beside_a_migration.py has these cases. They were not run on real daemons.

**Not covered.** A migration that a third machine begins after the last report.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `hold_freezes_migrating_guest` and its control pass.
