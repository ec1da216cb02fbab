# A hold leaves a migrating guest paused for good

**Found by** an independent tester (a model). Fixed, but for one race.

**How it showed.** An old daemon that is not nova led a migration, and was held. The guest ended up running nowhere.

**Cause.** Only nova's migrations refused a hold, and only as of the last scan.

**Fix.** Any migration does. The sources are read afresh before the signal and again after it. If one has begun in between, the daemons that were just stopped are
resumed, and the hold fails.

**Cost.** Two more readings for each hold.

**From a third machine.** Its agent sees no guest. So the store sends no hold to a controller, switch or storage node while a guest of libvirt that is not nova's is migrating.

A third hypervisor falls under the same rule, unless all its daemons are OpenStack's. So on plain libvirt any migration ends the plan, and the rest must be held by another.
tests/ledger/test_hold_beside_a_migration.py has these cases. They were not run on real daemons.

**Still open.** A migration that a third machine begins after the last report. The daemon may begin one at any moment up to its signal, and only other hosts see that.
So no check before the signal can close the race. These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Take back a hold that is on its way, as the expected failure in tests/ledger/test_hold_beside_a_migration.py asks | It only narrows the race |
| Call the hypervisors after the signal, and wake the daemon if one has a migration | This would close it. But the signed step allows no waking, so it needs a new kind of approval and of order |
| Refuse a daemon that has connections to two libvirts | A controller keeps one to each host, so none could be held |

If it happens, send the daemon SIGCONT by hand. `plan unhold` [refuses](gaps-around-old-daemons.md) once libvirt's answer waits for it.

**Tests.** tests/machines/test_harmless_actions.py. The tester's script `hold_freezes_migrating_guest` and its control pass.
