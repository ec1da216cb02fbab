# Where a request's time went

Three figures missed their targets: the slowest provision across a leader kill (6.6 s against 3 s), and the p99 of
provisions and reads under `--script load`. Up to [the last part](#the-p99-was-three-stalls), every figure is from one
32-core machine that ran other drills and test suites at the time, with load averages of 20 to 580. Compare them only with
each other.

We sampled each store's stack every 4 ms of CPU time, timed the turns of its loop, and stamped each job's steps as they
were applied. The stamps mattered most: they split a client's wait into the store's part and the rest.

## The 6 s across a leader kill were in the client

We expected the election, or the 1,400 agents that lose their gateway with the leader's machine. The election took
25 ms. At a quarter of Larkspur's size the agents had new sessions within half a second, no job spent more than 0.52 s in
the store, and yet clients waited up to 3.2 s, for reads as well.

The asyncio client gave each queued request a *turn*, and a request that found no idle connection then opened its own
and waited for it. Turns were added at 100 a second in each pool. A saturated store accepted one connection every few
turns of its loop, which were up to 30 ms long. So requests sat in the accept queue while open connections came free
beside them.

Now a request takes the first connection that is free, and a pool has two handshakes under way at most, or [more while many connections are busy](the-stores-socket.md#smaller-changes).

| Slowest provision, `load:kill=1` | Before | After, with the planner's change below |
| --- | --- | --- |
| A quarter of Larkspur | 2.8 s | 0.9 s |
| Larkspur | 6.2 s, 5.4 s | 1.4 s, 1.9 s (with most or all changes on this page) |

The same fault made the first second of every `load` run slow (p99 1.4 to 1.9 s), since the drill's senders had opened
no connections for writes. They now open eight of each kind beforehand, as a running scheduler would have.

## The leader polled its jobs

The planner checked every waiting job after every input: 27% of the leader's time, and more the further it fell behind.
Nearly half of that computed who was still warming up, for a store that was already warm. Now a job remembers whom it
called, and is checked when the last of them answers, or after 0.1 s. Placement fell to 16% of the leader's time, a
third of it merging rows that it would have merged anyway.

## aiohttp cost more than a read

Under the drill, about a quarter of a store's time went to aiohttp, against 13% to the reads themselves.

| Option | Result |
| --- | --- |
| Everything through aiohttp | 6,128 reads a second; 78% of that at five times the load |
| A bare protocol for plain `GET /v1/read`, which hands the connection to aiohttp at anything else | 8,801 a second; 85% |
| HTTP and TLS in processes of their own | Not built. It would take handshakes off the store's thread too, but adds a hop, a process, and a second copy of the service's interface |

The two ran side by side, with `python -m benchmarks.overload reads --seconds 15`. To repeat the first, leave `Express` out
of `api.server.serve`. Both ways share the checks, limits and errors, and a test compares their answers.

In two drills side by side the gain was smaller than the noise: median reads of 15 ms against 21 ms in calm seconds, and a
worse p99 once other work took the machine.

## Pauses

| Pause | Length | What was done |
| --- | --- | --- |
| Collecting the youngest generation, at a threshold of 50,000 objects | 40 to 120 ms | A lower threshold: 1 to 9 ms |
| Counting scopes for `status`, which a console polls every 2 s | About 60 ms | A settled store counts in steps of 3 ms |
| A snapshot's one sync, ahead of the log's on the same disk | 83 to 112 ms for 400 MiB on a fast disk | It is synced every 4 MiB (3 to 5 ms), and replicas take turns. Both figures are from a test outside the store |
| A roll call of everyone | None under `load`; one after the kill | |

The snapshot may explain the run on [separate machines](many-machines.md), where provisions took 5.2 s while reads had a
median of 18 ms. The client and the planner may too. That run has not been repeated.

In the storm, a read's wait is in the store: 1.85 s of the slowest 2.2 s. Handshakes cost each store 0.15 to 0.37 s then,
for the connections of calls that were slow enough to be sent to every replica, and `status` 0.1 to 0.25 s.

## Overload

At five times the capacity, goodput was 75% of it. Callers that ignore the retry hint had 1,900 connections, each shed
was held 2 s at most, and so 770 a second came back: about a quarter of the leader's time. Writes are now held up to 8 s,
which a client's attempt outlasts. Sheds fell to 274 a second, and goodput was 99% (878 of 885 a second). Reads cannot be
held that long, because a client gives up on one after 3 s.

## Where that left it

With all of this, one `load` run at Larkspur's size had a p99 of 147 ms for provisions and 37 ms for reads, at a load
average of 180 to 280. Both still miss their targets there.

`benchmarks/provision_rate.py --preset larkspur` gave a p99 of 0.64 s at 400 provisions a second, 1.7 s and 1.5 s at 500,
and 4.1 s at 700. Every request was created, and every promise kept.

At 400 provisions a second on Larkspur, the leader spends 22% of its time merging reports of a few rows, and 14%
rebuilding the cover of racks in which one host has answered. The hot subnets without a registrar call all 60 hosts of
their rack for nearly every request. We did not build a pause between such calls: it would raise the highest rate, but
lengthen the wait at 100 a second.

## The p99 was three stalls

On an idle machine the p99 was still 90 to 153 ms for provisions and 19 to 34 ms for reads. We blamed the store's CPU:
recounted racks, small merges, and the tasks and metrics around a read. That was mostly wrong.

We traced all processes of `load:seconds=10` at Larkspur's size on an idle machine, and printed the worst wait of each
second. In most seconds, no provision took over 70 ms in the store and no read over 20 ms. One per cent of the run
is 100 ms, so a few pauses decide the p99:

| Second | Pause | Length | What was done |
| --- | --- | --- | --- |
| 0 | A store's first read brought cover and cables up to date. Until then nobody had asked it | Reads waited 47 to 81 ms. Timed alone, that work takes about 30 ms | The store does it among its chores, once the generation is warm |
| 1 or 2 | The fork for the last replica's first snapshot, and page faults after it | 18 to 27 ms for the fork; reads wait 30 to 50 ms | Nothing. It holds up one replica, once |
| 4 | A full garbage collection in the log process. All three see the same entries, so they collect together | 22 to 47 ms | `gc.freeze()` at its start, as the store and gateways had |

| p99 in ms, traced | Provisions | Reads |
| --- | --- | --- |
| With cover's tallies (below) only | 273 (a new machine's first drill), 105, 99 | 108, 31, 31 |
| And the first and last pause gone, and cheaper merges | 59 | 10 |

### The store's thread

**Cover** is now a tally for each kind of host, changed one host at a time, and a rack is joined only when asked for. The
least round and latest baseline are kept as counts by value, and searched again only when the last host leaves the extreme.
The recount fell from 8% of the leader's samples, on a small estate, to 3% at Larkspur's size. The price: taking in
4,200 answers at once costs 12 ms.

**A merge of three rows** made 1,300 Python calls, and no line had over 3% of a provision's time. Plain lists in place of
numpy for a lot's bookkeeping, and no kernel call for a few cells, took it from 0.62 to 0.48 ms and from 0.53 to 0.39 ms
in two runs side by side. Merges are still 17% of the leader's samples. We did not build either way to avoid them. A
second merge for single rows would repeat every rule. Answering past queued rows needs a rule for what they cannot
affect, and a row reaches far: a VM's conflict passes to its ports and addresses, and one claim can suspend a registrar.

**A read's** tasks, checks, parsing and metrics cost 25 us together, against 45 to 70 us in the ledger. We left them.

### The log's process

The leader's log ran at 90 to 100% of a core, and the others at 70 to 80%. That looks like the limit, but is not: it
takes smaller turns when it has time, about 2,500 a second. A provision is four to six commits in a row, of 3 to 4 ms
each. One run of each option, in this order, on one idle machine:

| Option | Batches a provision | Logs, % of a core | Provisions, median and p99 | Reads, median and p99 |
| --- | --- | --- | --- | --- |
| All four below (the machine's first drill) | 11 | 86, 60, 59 | 41, 173 | 3.8, 131 |
| None | 15 | 101, 80, 79 | 42, 59 | 3.9, 10 |
| Answers together, one write a turn | 11 | 97, 73, 72 | 40, 73 | 4.3, 11 |
| Those, and one batch in flight | 11 | 90, 63, 63 | 43, 66 | 4.0, 10 |
| One write a turn (host short of CPU) | 15 | 99, 78, 78 | 54, 101 | 5.8, 18 |
| Answers together, one write, segment kept open (host short of CPU) | 11 | 94, 71, 70 | 44, 84 | 5.3, 15 |

We kept only *answers together*: a gateway holds a round's answers until the last has come, or until its next tick. It
removes a quarter of the entries, and shortens the median from request to reservation from 16 to 14 ms. Its effect on the p99
is within the noise. The others are in [experiments/fewer-wakeups](../experiments/fewer-wakeups/README.md), with a read index
at most every 4 ms. That saved the logs up to 10 points in three runs, and added 2 ms to every read.

We did not fold the roll call into the request's entry. It would save one commit of about 3 ms, and change what the entries
in an existing log mean.

### The last runs missed again

Three untraced runs of a later commit, on another machine and after one untimed drill, missed both targets: provisions
had a p99 of 232, 127 and 270 ms, and reads 107, 58 and 93 ms. The medians were 72, 55 and 46 ms, and 7.7, 5.8 and 4.4 ms. The
host was short of CPU in the first two but not in the third, whose usual medians point to a stall of 150 ms or more. Its cause
is not known.
