# After a suspend, a dead host's VMs read `live`

**Found by** an independent tester (a model). Fixed for a suspend, and open for a frozen VM.

**How it showed.** The replicas' machines sleep for 15 s (or any longer time), and a hypervisor loses its power as they do.
When they wake, its VM reads `live` for about 5 s more. After a plain pause of the same length the first read is `unknown`.
The test plays the suspend with SIGSTOP and a preloaded clock: as on Linux, only `CLOCK_MONOTONIC` leaves the time out.
No real machine was suspended. By reading, one sleeping replica is enough if the others have no quorum and it then leads.

**The promise.** "A change shows within 10 s, or its host reads unreachable, whatever stalls" (docs/promises.md, docs/leases.md),
and the brief's fourth. The time of day and `CLOCK_BOOTTIME` are right throughout.

**Cause.** `replica/log/process.py` feeds `member.clock` from `loop.time()`, which is `CLOCK_MONOTONIC`. Leases and dates
(`log/core/leases.py`, `dates.py`) age by it. Agents and gateways use `CLOCK_BOOTTIME`, for just this reason.

**Fix.** The log's clock is `CLOCK_BOOTTIME`.

**What is left.** If a hypervisor freezes the replicas' VMs, every clock of theirs stands still. They wake with the evidence that they fell asleep with, so nothing tells
a freeze of an hour from none until a heartbeat is missed. Only a roll call at each read could, and `rollcall call` is that.

**Test.** tests/outsider/test_suspended_leader_reads_live.py, with an expected failure for the freeze.
