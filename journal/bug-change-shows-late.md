# A change can take 13 s to show, when a host is cut off and then its gateway fails

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it shows.** A VM is deleted just after a scan, on a host that can speak but not hear, and whose last report is therefore unacknowledged. Its gateway is paused or killed
6.6 s later. With default settings and a quorum throughout, the VM read `live` for 12.3, 12.3 and 12.6 s, and then `unknown`. With the gateway left alone it was 6.8 s.
A host that was cut off both ways just before its next scan gave 11.4 s in one try of three. Provisions do not rest on this, since they ask the hosts first.

**The promise.** A change shows within 10 s, or its host reads unreachable.

**Cause, by reading.** Three waits add up: `poll_s` (3 s) until the scan, `QUIET_AFTER_S` (4 s) from the agent's last message, and `LEASE_S` (6 s) from the gateway's last renewal.
The last two use up the 10 s alone. The agent's `Waiting` counts as a message, and so starts the 4 s again.

**Open, with a fix left to try.** The three waits must lose 3 s between them. A shorter lease or quiet time makes a busy store or a slow link read as dead sooner,
and those limits were set by runs on many machines, which would have to be repeated. Or a gateway could ask for no more lease than its quietest agent has left. Neither was tried.

**Test.** `tests/sim/test_change_shows_late.py` gives 12.8 s on a simulated clock. It replaces the finder's test on real processes, which had to hit a moment by the wall clock.
