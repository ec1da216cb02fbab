# From the order to settled, outside the store

**Problem.** The drill at Larkspur's size took 5.7 s. Of 74 CPU seconds, 48 went to the 4,200 agents and 9.5 to the
gateways, and the backup took 0.55 s to read before anything else began.

**Method.** A hook in each agent noted the time, its CPU time and its page faults at every message, and the conductor
noted each of its calls. `perf` and py-spy said where the time went within a step. Other work used 5 to 20 of the 32
cores throughout and the ledger was changing, so **wall times are single runs that cannot be compared closely**. CPU
times and counts are steadier.

## An agent's cost is waking up

We expected fsync, the scan and the digest. They are small: fdatasync is 4% of the agents' CPU in the storm. With 4,200
processes taking turns, each wakes to cold caches, and any wake-up costs 0.3 to 0.5 ms, mostly in the interpreter. So
what counts is the number of wake-ups and how much code each runs for the first time.

| For each agent | Before | After | Change |
| --- | --- | --- | --- |
| Wake-ups when idle, a second | 2 | 1 | The tick rides on the gateway's ping. Its timer is 0.1 s late on purpose, so that the ping comes first |
| Checking the generation's signature | 0.78 ms, 34 faults | 0.20 ms, none | It is rehearsed at start: most of it was the libraries' first use |
| Getting the save to a thread | 0.77 ms, 34 faults | 0.29 ms, 2 faults | One thread waits between calls. Agents on one loop share it |
| Welcome to report, in all | 5.3 ms | About 3 ms | The above, and plain system calls for the state file |
| The last of 4,158 reports, after the first Welcome | 1.3 s | 0.55 to 1.0 s | |

On a machine of its own an agent gains about a millisecond from this, which nobody would notice. It matters where agents
share cores: in drills and fleets.

Not built: holding `Saved` back until the next ping or call (one wake-up fewer, about 40 ms of the drill), and
going on after the first of the state file's two fsyncs. That would let one damaged sector bring back an old generation.

## Niceness that did nothing

Agents run at niceness 19, yet in the storm each store got a third to a half of a core. Linux was sharing the cores out by
session, and niceness counts only within one. Eight parents of agents outweighed three replicas. Now the parents' sessions
together weigh as one, and in the quietest run the stores had 0.9 cores each from the start. This corrects the drill and
is no gain for the product. On a machine busy with other work it makes the agents later, by 0.5 s in two runs.

## Gateways

Checking all 4,200 reports took 3.5 CPU seconds, of which 1.4 went on sending 2.6 million addresses through `inet_pton`
and `inet_ntop`. A pattern for addresses that are certainly canonical takes 0.4. Reducing each address to its shape of
zeros and other digits, and checking only the distinct shapes, took 0.3 and as much again for IPv4's ranges. With a reused
decompressor and a short cut for constant columns, the whole check takes 2.5.

## The backup

**Reading it during the storm** would save 0.5 s at most, and was not built. The manual promises that a malformed backup
is refused before anything is sent, and the order cannot be taken back. Letting agents report before the order would only
move work off the clock.

**Reading it faster** mostly failed. The work is 2.4 CPU seconds, but the wall time follows the system time, which was
0.3 to 4.5 s for the same 1.3 GiB of fresh memory on this virtual machine. Fewer copies under the interpreter lock and 16
threads took the best runs from about 0.50 s to 0.43 s, with the same blocks. These changed nothing that we could measure:
24 or 32 threads, smaller pieces, parsing a mebibyte at a time, coding the chunks without joining them, `memchr` for
quotes, and Arrow's other allocators.

**Uploading it** was on the critical path. Twelve connections to one replica were opened after the order, so their
handshakes and bodies met a store that was already merging: the first twelve parts took 3 s, and the rest ended 4.4 to 5.4 s
after the order. Now 24 connections are spread over the replicas and opened before the order is sent. In the quieter runs the
last part was saved 1.4 to 1.8 s after it. Opening them delays the order by 50 ms. We moved that to the background, and moved
it back: the storm then began first, and the parts set out 0.1 to 0.45 s late.

## Windows

The replica that answers the clients' reads runs up to a second behind the others. Its gateways get their acknowledgements
from it, so their last reports reached the log late, while two stores stood idle and the leader could not call the roll.
Two rules held them back: a window of 1 MiB, where each has 2.6 MiB to send, and at most two partial batches in flight.

Gateways now share 40 MiB, at 1 to 4 MiB each, and one with bulk in flight sends a partial batch every tick. A first
version sent one every tick whatever was in flight. Two tests objected, since they rely on batches growing while the log is
slow, and the rule was narrowed.

| With `benchmarks/drill_cpu.py --preset larkspur` | Settled | Reads in the storm, p99 |
| --- | --- | --- |
| Before all this, and before the native ledger, on an idle machine | 5.9 s | 2.2 s |
| As chosen | 4.7, 5.2 s; and 8.2 s while other work took half of the machine | 2.0, 2.0; 4.4 s |
| Windows of 192 KiB, and 4 backup parts at once | 5.8 s | 0.6 s |
| As chosen, with lots of 8 MiB instead of 32 | 5.6 s | 2.8 s |

Traced runs along the way settled in 3.7 to 8.1 s. The two under 4 s had the least other work beside them. **Neither 4 s nor
250 ms for reads was shown to be met.** A read waits for all that is committed and not yet merged, so small windows help it,
but not enough, and seem to cost the rebuild more than half a second. We chose the rebuild.

## What is left

In the last traced run the final roll call reached two replicas' agents at 3.9 and 4.1 s, and the third's at 4.8 s. That
store had the same rows to merge, so we suspect the reads: each makes it merge whatever is waiting, however little. Then
come 0.2 to 0.3 s for the answers and for the drill to see them. A roll call made while baselines still pour in is wasted, at
4 CPU seconds each. Putting it off until they paused still left two calls in the one run that we tried, and was dropped.
