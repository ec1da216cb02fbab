# Three ways in which a daemon could do harm unwatched

**Found by** an independent tester (a model), who timed the first on a real nova-compute and read the others from the source. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With neutron down, nova failed to destroy a guest that it had as deleted, and would have tried again 1,800 s later | The watch counted from the daemon's process, whatever that could reach | It counts from the first heartbeat, and begins anew if the conductor or neutron stops answering |
| A VM that was started after the repair was powered off | `handback --repair` asked only whether Rollcall itself had acted since | A host that has changed since the comparison stays held |
| Nobody watched neutron's maintenance worker write to OVN | Only held daemons were in a batch, and the checklist has the server stopped | The hosts of its server are the first batch |

The [design](../handing-back-a-live-cloud.md) has the options.

**Tests.** tests/handback/test_control_plane.py, tests/handback/test_causes.py and tests/real/cloud/test_live_hand_back.py.
