# The API in processes of its own

## The problem

In 0.3.0 the rules' thread also ended TLS, parsed HTTP, checked signatures and relayed the backup. To make that bearable
it had a regular expression for a parser, and the client a pool of its own. While the thread was busy, nothing on the
machine could tell a client that the replica was alive. So one slow `resolve` went to every replica in turn.

## What we built

Two processes share the port, and talk to the store over a Unix socket.

- A frame holds many point reads. They share one wait for the log, and one task in the store.
- An answer is encoded once, as the JSON that the client gets. We planned MessagePack between the processes, but then the
  API process would decode and encode every list again, with its point reads waiting. Long answers cross in pieces of
  256 KiB, eight ahead at most, so reads pass between them and a slow reader of an export holds no memory.
- Only the store's last piece makes an answer whole. A link that closes fails every request on it with a 503.
- Revocations ride in the same frame as answers, and are taken in first. So the second check after a read still sees
  what the replica learnt while it caught up.
- Limits and metrics are promised for a replica, not a process. They live in memory that the supervisor maps before it
  forks, where each process writes one slot. Counting in the store would have made it do the shedding.
- The proxy reads its types from `Service`'s annotations, so a new method needs no code there.

## What a read costs

`python -m benchmarks.point_reads 2000 2000`: three client processes read from the leader of a settled store. CPU is in
microseconds for a read, above idle. Each cell has two runs on a separate 8-core machine, which other work had loaded
heavily just before, so the p99s are rough.

| | Store | Log | API | Client | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| HTTP in the store, own parser and pool | 261, 313 | 172, 187 | | 292, 407 | 1.5, 2.3 | 11, 47 |
| API processes, a frame for each turn of the loop | 275, 279 | 195, 195 | 500, 531 | 877, 907 | 6.1, 6.6 | 45, 34 |
| Reads gathered for 2 ms | 232, 225 | 182, 177 | 483, 423 | 858, 742 | 6.2, 5.1 | 72, 17 |
| Reads gathered for 4 ms (chosen) | 209, 192 | 157, 147 | 455, 411 | 815, 767 | 7.7, 7.2 | 15, 17 |

The small drill's `load` script, on a 32-core machine with a load average of 56, had a p50 of 31 ms and a p99 of 257 ms.

We expected the store to fall to the verdict's 30 µs, and were wrong. Moving HTTP out gained nothing by itself at this
rate, since a frame then holds one or two reads, and each frame wakes the store twice and asks the log for an index. In a
profile at 4 ms, judging was 12% of the thread's samples, and over half lay outside any of our functions. Gathering
gains a quarter, and caps the number of frames whatever the rate. A lone read is not held back. The next step would be for
the API process to ask the log for the index itself, which would leave the store one waking for each frame.

The libraries cost what [the earlier comparison](client-failover.md) foretold, and more: the client's CPU for a read about
doubles, to 800 µs with its share of the wakings. Pipelined
reads are now served one after another: 12 connections that pipeline gave 931 reads a second. urllib3 adds 33 to 42 ms to
the 205 that a CLI command spends importing. aiohttp would have added about 200, so the blocking client does not use it.
In return the parser and both pools are gone. The two processes take 110 MiB, and the store 17 less.

## Overload

`python -m benchmarks.overload --seconds 12` on a busy 32-core machine, one run each, with no election or lost lease:

| Kind | Capacity a second | Goodput at five times that | Slowest `status` |
| --- | --- | --- | --- |
| Reads | 5,570 | 85% | under 0.1 s |
| Pipelined reads | 10,658 | 83% | under 0.1 s |
| Provisions | 493 | 129% | 0.2 s |

The first two capacities differ only by how busy the machine was.

## Slow is not dead

A longer patience alone would delay every real failover as much. Instead, a costly call asks `/v1/working` every 1.5 s.
The API process says yes if the replica knows a leader, its sibling processes are ticking, and the store has spoken
within half a second or is runnable according to the kernel. So a store in a long step is waited for, and a paused one is
left. What it cannot see is one connection that the network has silently dropped; that call waits out its timeout.

For point reads we considered a 503 from a replica that lags. But in a storm all lag, and a caller with no failover would
get errors in place of late answers. So the client keeps, for each replica, the time of its last read and the age of its
oldest, and moves when the one it uses is over 40 ms and another is twice as good or untried for 2 s.
