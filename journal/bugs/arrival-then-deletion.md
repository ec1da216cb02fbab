# A VM that was deleted on a cut-off host stayed moving after the agent's restart

**Found by** an independent tester (a model), part: [clients' records under load](../record-under-load.md).

**How it shows.** A VM migrates to a host that is cut off, with a migration id, and is deleted there. The agent sees both, and is
restarted with its disk before the link heals. The VM reads `moving` until `abandon`. This breaks promise 6.

**Cause.** `departures` keeps the arrival but not the deletion. So `_accounted_for` knows no sequel and drops the arrival, and the
flight never ends. It is what remains of [an earlier bug](restart-drops-arrival.md), and needs no libvirt.

**Test.** `tests/outsider/test_arrival_then_deletion.py`. With `ROLLCALL_CONTROL=1` it leaves out the restart, and passes.

**Fix.** Every change in which a VM leaves is numbered and kept until a store has saved it, whatever its cause. A deletion is not repeated if
the VM came back and then left unseen, as it can after a hard reboot: it would pass for the last word.
`tests/agent/test_departures.py` has those cases.

**Cost.** Two writes of `departures` for each deletion, which no report waits for. The format is the same.
