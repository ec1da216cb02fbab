# A change still shows late on a host that has missed a ping, after an election or a late renewal

**Found by** an independent tester (a model), part: the fix for [a change that shows late](change-shows-late.md).

**How it shows.** A VM is deleted just after a scan. Its host's agent hangs 2.85 s later, and misses its pings. At 6.2 s its gateway is killed.
Settings are the defaults, and reads at another replica are answered throughout, each within 0.2 s.

| The gateway | The VM reads `live` for |
| --- | --- |
| Is a follower's own, and dies with it (control) | 9.7 s |
| Is the leader's own, and dies with it | 12.5 s |
| Stands alone. Its link to one replica stalls at 2 s, so it moves to another (control) | 9.6 s |
| The same, and at 8.8 s the stalled link delivers what it held | 15.1 s |

Provisions do not rest on this, since they ask the hosts first.

**The promise.** A change shows within 10 s, or its host reads unreachable. The manual said that a host which has missed a ping
reads unreachable 7 s after its last message.

**Causes.**

- The deadlines are only in the leader's memory (`_Lease.fallbacks`). A new leader has none, and a dead gateway does not repeat them. So the host waits for the
  whole lease. Every replica runs gateways by default, so the loss of the leader's machine is enough.
- `Leases.renew` took any renewal for the newest, since `Renewal` had no number. One that was sent before the host fell silent erased the deadlines,
  and gave the dead gateway a whole lease from its arrival.

**Fix, for the overtaken renewal.** `Renewal` carries the gateway's number, and the leader counts only a higher one than it has counted for that lease.
It still confirms a lower one, and logs its warnings. That is safe: the gateway counts from when it sent it, and the later one has given at least as much.
`ProbeStore` takes its number from the same series. The series goes on across stores, and a gateway that restarts has a new id. Number 0, which
the probes and fronts of earlier releases send, counts as before. Nothing in the log changes its meaning.

On real processes, the last row gave 15.1 s without the fix, and 9.8, 9.7 and 9.7 s with it.

**Cost.** One more field between replicas. A lease runs from the arrival of the newest renewal, not of the last to arrive.

**What that left: the election.** A developer (a model) tried the best case of a fix in the simulator: the new leader was handed the old one's deadlines, at no cost.
The second story is a healthy host that answers just after it was named, while the leader dies and the gateway stalls for 4 s.

| The new leader | A dead host's change reads as before for | The healthy host |
| --- | --- | --- |
| Knows no deadlines, as today | 12.8 s | Stays `live`, also with a stall of 5.5 s |
| Keeps them | 10.1 s | Reads unreachable for 1 s, and for 2.4 s with that stall |
| Keeps them, but gives gateways 2.5 s to reach it | 10.1 s | The same |

Until the gateway renews, the new leader cannot tell the two stories apart. So keeping the deadlines makes healthy hosts unreachable sooner when an overloaded
machine causes an election and a stall together. It was not built. If that cost is accepted, the deadlines could travel in `Holders`.

**And a late renewal that nothing has overtaken.** The gateway's link stalls, it dies 1.3 s later without having moved, and the link delivers 2.6 s after that.
The change reads as before for 13.1 s in the simulator. A new leader, which knows no numbers, takes an overtaken renewal in the same way. No fix was tried.
The leader could date renewals by the gateway's steady clock, but that would shorten leases on a congested link.

**Fix.** [Dated signs of life](../dated-signs-of-life.md) ended both. A number of 0 no longer counts, since no gateway that sent one can connect.

**Test.** `tests/sim/test_named_host_shows_late.py`, on a simulated clock.
