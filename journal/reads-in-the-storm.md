# Reads in the storm, at 2,000 a second

## The problem

With [the lobby](lobby.md), reads at 50 a second had a p99 of about 0.5 s through a rebuild. At 2,000 a second it was 1.4 to
2.3 s, and the rebuild took a second longer. `benchmarks/drill_cpu.py` now prints the slowest read of each quarter second.
That showed a plateau for as long as lots were merged, so reads were queueing and not just meeting a pause.

A turn of the store's loop holds a lot of 50 to 120 ms. Two things followed from that, both found by reading.

- **A connection carries one read at a time.** The drill's clients had 72, and a read took several turns, which allows a few
  hundred reads a second. They opened more, but a handshake takes several turns too, and costs the store as much as the reads
  that it could have served.
- **uvloop sends nothing until the end of the pass that wrote it.** The driver asked the log for a read's index and then merged
  the next lot in the same pass, so the question left one lot late. So did the answer. The index also queued behind the
  entries that had come before it.

## What changed

The asyncio client pipelines point reads, 32 deep, when no connection is free. The replica serves them side by side and
answers in order. While the lobby holds anything, the driver first gives reads three passes of their own, and it takes an index
as soon as it arrives. The two were measured together, on an idle 32-core machine, alternately:

| `default:seconds=10,reads=2000` | Reads, p99 | Median | Settled |
| --- | --- | --- | --- |
| Before | 1.39, 2.28, 2.12 s | 54, 630, 317 ms | 6.2, 6.4, 6.4 s |
| After | 0.98, 0.42, 0.46 s | 42, 6, 9 ms | 5.6, 5.6, 5.4 s |

A request for many keys at once would have done the same, but is a second way to read, and the caller has to batch.

## It broke overload

The store's defence against a flood was that [a caller who is kept waiting cannot ask again](faults-and-overload.md).
Pipelining takes that away. So `benchmarks.overload` got the kind `pipelined`: 1,920 connections, 32 deep, offered five
times the capacity. One run of each, on 12 cores of a busy machine:

| A pipelined read that finds no room | Goodput | Sheds a second | Replica | Also |
| --- | --- | --- | --- | --- |
| Is shed like any other | 14% | 22,000 | 567 MiB | |
| Is [shed at once](../experiments/shed-pipelined), with ready-made bytes | 50% | 23,000 | 314 MiB | |
| Waits, unread | 89% | 240 | 306 MiB | 8,400 a second timed out, and took their connections with them |
| **Waits, and the client times only the first in line** | 59% | 640 | 301 MiB | Plain reads had 61% just before it, and 74% earlier |

The last was chosen because every request gets an answer or a hint. The 89% is probably that of a store with fewer
connections left. A read behind one that hangs still goes to another replica, since failover has its own clock.

## What is left

The target of 250 ms is missed, in two phases.

- **The storm's first 1.5 s** gave 0.2 to 1.4 s. The agents share the machine, and a store's turn then took up to seven times
  its CPU time.
- **While lots are merged,** 0.3 to 0.5 s. A read waits for the lot under way and for the next, and a follower that lags merges two
  at once. Lots of 5 MiB [gained nothing](lobby.md) that we could tell from noise. Meeting the target here needs a merge that can be
  interrupted, or reads served from a second copy.
