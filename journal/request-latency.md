# Where a request's time went

Three figures missed their targets: the slowest provision across a leader kill (6.6 s against 3 s), and the p99 of
provisions and reads under `--script load`. Every figure here is from one 32-core machine that ran other drills and test
suites at the time, with load averages of 20 to 580. Compare them only with each other.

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

Now a request takes the first connection that is free, and a pool has two handshakes under way at most.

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

## What is left

With all of this, one `load` run at Larkspur's size had a p99 of 147 ms for provisions and 37 ms for reads, at a load
average of 180 to 280. Both still miss their targets there.

`benchmarks/provision_rate.py --preset larkspur` gave a p99 of 0.64 s at 400 provisions a second, 1.7 s and 1.5 s at 500,
and 4.1 s at 700. Every request was created, and every promise kept.

At 400 provisions a second on Larkspur, the leader spends 22% of its time merging reports of a few rows, and 14%
rebuilding the cover of racks in which one host has answered. The hot subnets without a registrar call all 60 hosts of
their rack for nearly every request. We did not build a pause between such calls: it would raise the highest rate, but
lengthen the wait at 100 a second.
