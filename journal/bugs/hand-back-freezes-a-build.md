# The hand-back froze nova-compute in the middle of a customer's build

**Found by** an independent tester (a model). Fixed.

**How it showed.** A customer created a server while the first hypervisor was watched. The new VM was a change, so the batch was held again. After `--again` the server was in `ERROR`, with a paused domain.

**Cause.** nova's scheduler uses a host from its first heartbeat, which is the start of the watch.

**Fix.** A host is [disabled until it has passed](../handing-back-a-live-cloud.md#keeping-schedulers-away).

**Tests.** tests/real/cloud/test_live_hand_back.py and tests/handback/test_control_plane.py.
