# A change still shows late on a host that has missed a ping, after an election or a late renewal

**Found by** an independent tester (a model), part: the fix for [a change that shows late](bug-change-shows-late.md).

**How it shows.** A VM is deleted just after a scan. Its host's agent hangs 2.85 s later, and misses its pings. At 6.2 s its gateway is killed.
Settings are the defaults, and reads at another replica are answered throughout, each within 0.2 s.

| The gateway | The VM reads `live` for |
| --- | --- |
| Is a follower's own, and dies with it (control) | 9.7 s |
| Is the leader's own, and dies with it | 12.5 s |
| Stands alone. Its link to one replica stalls at 2 s, so it moves to another (control) | 9.6 s |
| The same, and at 8.8 s the stalled link delivers what it held | 15.1 s |

Provisions do not rest on this, since they ask the hosts first.

**The promise.** A change shows within 10 s, or its host reads unreachable. [Leases](../docs/leases.md) says that a host which has missed a ping
reads unreachable 7 s after its last message.

**Causes.**

- The deadlines are only in the leader's memory (`_Lease.fallbacks`). A new leader has none, and a dead gateway does not repeat them. So the host waits for the
  whole lease. Every replica runs gateways by default, so the loss of the leader's machine is enough.
- `Leases.renew` takes any renewal for the newest, since `Renewal` has no number. One that was sent before the host fell silent erases the deadlines,
  and gives the dead gateway a whole lease from its arrival. The leader could ignore a renewal that is older than one it has counted, though `ProbeStore` sends number 0.

**Test.** `tests/sim/test_named_host_shows_late.py`, on a simulated clock: two strict expected failures, and their controls. The finder's test was timed by the wall clock.
