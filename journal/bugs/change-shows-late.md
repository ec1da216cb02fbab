# A change can take over 10 s to show, when a host is cut off and then its gateway fails

**Found by** an independent tester (a model), part: clients' records under load and faults.

**How it showed.** A VM is deleted just after a scan, on a host that can speak but not hear, and whose last report is therefore unacknowledged. Its gateway is paused or killed
6.6 s later. With default settings and a quorum throughout, the VM read `live` for 12.3, 12.3 and 12.6 s, and then `unknown`. With the gateway left alone it was 6.8 s.
A host that was cut off both ways just before its next scan gave 11.4 s in one try of three. Provisions do not rest on this, since they ask the hosts first.

**The promise.** A change shows within 10 s, or its host reads unreachable.

**Cause.** Three waits added up: `poll_s` (3 s) until the scan, `QUIET_AFTER_S` (4 s) from the agent's last message, and the lease (6.25 s) from the gateway's last renewal.

**A first fix, for a host that has missed a ping.** Each renewal names the hosts that have owed an answer for 0.5 s, and how much is left of 7 s since their last message (`Renew.doubts`).
If no other renewal comes by then, the leader logs them as quiet, and reads wait for that entry. It is the entry that `Renew.behind` already uses, so stored logs mean what they did.
The gateway learns of it from `Standing.quiet`, and takes it back when the host speaks. Agents are unchanged. A gateway or store without the new fields behaves as before.

On real processes, the finder's case now gives 10.0 s, with the gateway paused or killed.

**Cost.** A host that had missed a ping, and answers just as its gateway's renewals stop, reads unreachable 7 s after its earlier message. Before, it had the whole lease.
Hosts that answer their pings are never named. A busy store delays no renewal, and a new leader inherits no doubts.

**What that left: the gateway fails before the host has missed a ping.** A developer (a model) found these in the simulator.

| The gateway | A change reads as before for |
| --- | --- |
| Fails, with under 64 agents | Up to 10.75 s: 3 s to the scan, 1.5 s to miss a ping, and the lease |
| Fails, with more, so that it pings every 2 s | Up to 11.75 s |
| Hangs, and wakes within its lease | About 13 s, since it does not count its own pause against a host |
| Hangs, wakes just in time to renew, and loses its lease before the answer comes | 14.7 s was seen (17 s before the fix), since that renewal holds for a lease more |

Until it misses a ping, such a host looks like every healthy one. Naming all hosts would make healthy ones unreachable after 5 s without a renewal, and counting a gateway's own
pause would do so whenever its machine stalls. Neither was built. Two fixes are left to try for the first two rows: a `poll_s` of 1.25 s, or a message from the agent after each scan.

**Fix.** [Dated signs of life](../dated-signs-of-life.md) ended every row, and replaced the first fix.

**Test.** `tests/sim/test_change_shows_late.py`, on a simulated clock. The finder's case gave 12.8 s there.
