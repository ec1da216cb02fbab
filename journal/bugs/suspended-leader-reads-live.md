# After a suspend, a dead host's VMs read `live`

**Found by** an independent tester (a model). Fixed, except for a frozen VM whose caller tells no time.

**How it showed.** The replicas' machines sleep for 15 s (or any longer time), and a hypervisor loses its power as they do.
When they wake, its VM reads `live` for about 5 s more. After a plain pause of the same length the first read is `unknown`.
The test plays the suspend with SIGSTOP and a preloaded clock: as on Linux, only `CLOCK_MONOTONIC` leaves the time out.
No real machine was suspended. By reading, one sleeping replica is enough if the others have no quorum and it then leads.

**The promise.** "A change shows within 10 s, or its host reads unreachable, whatever stalls" (docs/promises.md, docs/leases.md),
and the brief's fourth. The time of day and `CLOCK_BOOTTIME` are right throughout.

**Cause.** `replica/log/process.py` feeds `member.clock` from `loop.time()`, which is `CLOCK_MONOTONIC`. Leases and dates
(`log/core/leases.py`, `dates.py`) age by it. Agents and gateways use `CLOCK_BOOTTIME`, for just this reason.

**Fix.** The log's clock is `CLOCK_BOOTTIME`.

**A frozen VM.** If a hypervisor freezes the replicas' VMs, every clock of theirs stands still. They wake with the evidence that they fell asleep with. This was first called past telling, and seconds of lateness.
An independent tester (a model) pointed out that the answer is as old as the freeze. And one party to each read has a clock that ran: the caller.

| Option | Outcome |
| --- | --- |
| A roll call at each read | It would cost every read a round to 4,000 hosts |
| Notice that agents' clocks have jumped | The first read races with their first message, and a dead host sends none |
| Read the virtual machine's hardware clock | Too slow for each read, and any interval leaves out just the reads that queued up meanwhile. Not tried |
| **The caller sends its time** | Built, in replica/api/thaw.py |

A clock is known by when it says the machine booted. The first that says over 5 s later than any before holds its callers back for 9.7 s, in which all that the replica knew runs out.
Going by the boot and not by the replica's own time of day covers a guest whose clock is set right as it wakes. A wild clock delays only its own callers, and hides no later freeze.
Provisions wait likewise, so a store that is resumed from an old copy of its memory grants nothing to such a caller before its agents have had time to object.

A caller with no `Date` goes by the replica's own time of day. That covers a guest whose clock is set right as it wakes, from that moment on.

**What is left.** A caller that sends no `Date`, while the replica's clock stays wrong. Or one that was frozen with the replicas, or whose clock is behind by the length of the freeze. 
It could be ended, at a cost that we did not take on, but not from what the replica has. Take two runs. In one the host is alive, and a read comes just after its last sign of life. In the other the replicas are frozen at that same instant, the host dies,
and the same read comes a minute later. Their memories, their clocks and the read's bytes are the same, and so is whatever the replicas then say to each other. If the first reads `live` at once, so does the second.

Only a word from a machine that was not frozen, spoken after the read came, tells them apart. The caller's `Date` is such a word, and is free. The only other is to ask an agent for its clock before each undated read.
That was not built. It would put an agent's round trip, and the stalls of a busy hypervisor, into every such read, to spare the caller one header. Rollcall's own clients send it.
To cover a caller that was frozen too, every read would have to pay. Two independent readers (models) could not refute the two runs, and both held that this is a choice and no impossibility.

**Tests.** tests/outsider/test_suspended_leader_reads_live.py, with an expected failure for the caller with no date, and tests/api/test_thaw.py.
