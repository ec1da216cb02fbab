# Why the rules' thread stood idle

**Problem.** On separate machines the rules' thread was half idle in a storm, and no part of a replica was full. Each store's log said that it awaited the leader's release, so we suspected [the pace](pacing.md).

## How we found it

Drills at ten times Larkspur (10x) do not fit one machine, since the agents fill it. `benchmarks.storm` leaves the agents out, and sends their reports through twenty real uplinks.
With **one** replica, the store still awaited the release for a quarter of the time, and an offer took 200 ms or more to be answered. No other replica and no network could be the cause.

The store's entries, its releases and its reads' indexes all come down one Unix socket from its log. That held 200 KiB. The event loop read it once in a pass, and the passes between two turns are microseconds apart,
so a busy store took only a few socketfuls in a turn of 10 ms. The log queued up to 32 MiB for it, and each release went behind those.
**The store could get its next work only by standing idle.**

| Option | Result |
| --- | --- |
| A second socket for small messages | Not built. Entries would still come too slowly to be indexed ahead |
| A thread in the store that receives | Not built. It would wait 5 ms for the interpreter's lock after each piece |
| A larger socket alone | `net.core.wmem_max` caps it, at 208 KiB on most kernels |
| **The store reads on until the log has no more, for 10 ms at most, and the socket is as large as allowed** | Chosen |

With one replica at 10x, on four busy cores, in each second of the storm:

| | Before | After |
| --- | --- | --- |
| Awaiting the release, ms | 135 to 338 | 0 |
| From an offer to its release, ms | 155 to 200, which is the most that is counted | 3 to 15 |

Five replicas at 10x, on a quiet 32-core virtual machine, took turns with seed 91002. The later commit also has the backup's larger share, and the later count of scopes, from the next table.

| | d83357a6 | 86cb590e |
| --- | --- | --- |
| Awaiting the release: the least and the most of five, s | 2.2 to 3.0, 2.2 to 2.8, 2.4 to 2.7 | 0.7 to 1.5, 0.5 to 1.2, 0.7 to 1.7 |
| The backup is saved, s | 11.1, 10.6, 10.5 | 7.9, 7.4, 7.6 |
| Settled, s | 12.6, 11.7, 11.8 | 12.6, 10.9, 11.3 |
| Reads' p99, s | 0.51, 0.71, 0.67 | 0.67, 0.58, 0.66 |

**That is only 5% sooner, within the spread of the runs.** Much of what was logged as a wait had been spent receiving, which must be done anyway. The thread is now busy for nine tenths of the storm.
Both machines allow sockets of 4 MiB. The reading on was not timed with a smaller limit.

## Smaller changes

Those without a figure were not timed alone.

| Change | Why | Gain by itself |
| --- | --- | --- |
| What all stores offer is released, whatever its size | Eight parts of the backup filled the window of 8 MiB with no work | None that showed, since the socket hid it |
| An offer is sized by all that the thread does, and is 60 to 200 ms | Applying is only half of it, so offers were twice as long as meant. A slow machine's could make the leader count entries | |
| Subnets are regrouped before new bindings are screened | A switch describes its subnets in the report that brings their bindings | Reads went from 7.5% of the thread's samples to 2.3%. On the fleet they still took 7% |
| The backup has up to 60 parts on the way, and the reports 48 MiB | With 30 and 96, the backup ended 3 s after the last report on the fleet | See above |
| A large store first counts scopes up to 2 s after it settles | Following traces took a quarter of the fleet's last 4 s, while provisions waited | |
| A client opens up to 16 connections at once, while many are busy | See below | |

**Reads that waited for the whole storm.** One run had a median read of 4 s and a slowest of 14, and all of those ended together when the store settled. The store itself had not stalled.
A handshake waits for the store to catch up, as a read does, and a client made two at a time. Each provision that waits keeps a connection, so at 10 a second they took them faster than they were replaced.
We infer that this made the fleet's p99 of 8.5 s. After this change and [the reserve](a-reserve-of-memory.md) it was 0.67 s.

## What is left

The rules' thread now sets the time. In a profile of the fleet's leader at 10x, before the socket was mended, the first 13 s went thus:

| | s |
| --- | --- |
| Saving reports, of which stamping rows is 0.9 and hosts' places 0.5 | 4.9 |
| The rest of applying: sessions, cover and subnets | 1.4 |
| Reads | 0.9 |
| Receiving and decoding | 0.6 |
| Planning, feeds, offers and chores | 0.6 |
| Idle, or in the event loop | About 4 |

Then the backup's end took 0.3 s, judging 1.3, traces 0.5 and subnets' proofs 0.4.

**A quarter of that work was not reached, and we did not build batches with hosts' facts in columns.** By itself a first report costs 80 µs to apply and 25 around that. Beside the indexing threads it costs 115 to apply.
It makes about 190 calls, of which only stamping and `save` itself take a tenth each. A batch that cost 25 µs a report would save a third of the thread, and would have to restate rules that a dozen modules hold.

**Half the memory was not reached.** The columns are 5.3 GiB at 10x: 1.9 of text and its offsets, 1.0 of addresses' cells, 1.4 of their two indexes, 0.4 of their stamps and 0.5 of the rest.
By our estimates, one copy of each id would save 15% and cost 70 million probes, and offsets of four bytes 5%. The goal needs addresses as numbers in every reader of the columns.

**Plain libvirt** still costs 6.6 ms a host. Renaming a port's addresses together halved the calls of `Joins.row` and saved a tenth under a profiler, but nothing that showed without one, so we dropped it.
Over half of the cost comes from rows that arrive before the backup, and so are withdrawn, put back and judged again.

**A provision** cost a saturated leader's store 2.2 ms in a drill, and no function has a tenth of that. So the goal of 500 a second is beyond one thread, at any latency.

## Provisions and peers

ce45e5ba and 3cab9b98 took turns on a quiet 32-core virtual machine, with a fresh seed for each run. Every answer was checked. No change here was aimed at provisions, and they are as before.

    python -m benchmarks.provision_rate --preset larkspur --scale 0.25 --rates 100 200 300 --seconds 6
    python -m benchmarks.peers --only rollcall postgres duckdb --repeats 1

| | ce45e5ba | 3cab9b98 |
| --- | --- | --- |
| Provisions' p99 at 100 a second, ms | 110, 112, 120 | 111, 116, 115 |
| At 200 | 163, 194, 148 | 167, 164, 174 |
| At 300 | 558, 286, 326 | 325, 634, 377 |
| The store's share at Larkspur's size, s | 2.13 (the machine's first), 1.84, 1.53 | 1.49, 1.41, 1.54 |
| PostgreSQL 15 with two standbys, in the same runs | 11.54, 7.15, 6.43 | 7.09, 6.63, 6.35 |
| DuckDB 2.0.1 in one file, likewise | 0.77, 0.76, 0.78 | 0.84, 0.69, 0.84 |

None of those rates keeps a p99 of 100 ms. The store is 4.1 to 4.8 times as fast as PostgreSQL, where the goal is 10, and takes about twice as long as DuckDB.
