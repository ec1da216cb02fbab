# A VM that was deleted on a cut-off host stays moving after the agent's restart

**Found by** an independent tester (a model), part: [clients' records under load](record-under-load.md).

**How it shows.** A VM migrates to a host that is cut off, with a migration id, and is deleted there. The agent sees both, and is
restarted with its disk before the link heals. The VM reads `moving` until `abandon`. This breaks promise 6.

**Cause.** `departures` keeps the arrival but not the deletion. So `_accounted_for` knows no sequel and drops the arrival, and the
flight never ends. It is what remains of [an earlier bug](bug-restart-drops-arrival.md), and needs no libvirt.

**Test.** `tests/outsider/test_arrival_then_deletion.py`. With `ROLLCALL_CONTROL=1` it leaves out the restart, and passes.

**Not fixed,** and no fix has been tried. Keeping the deletion on the agent's disk beside the arrival is the obvious one.
