# What a read waits for

**Problem.** Reads through a rebuild had a p99 of 0.4 s at 50 a second, over 1 s at 2,000, and 1.7 to 3.4 s at ten times
Larkspur. The aim is 0.1 s, or 0.25 s at ten times. We stamped each read in the store: when it came, when the log gave it an
index, and when that index was applied.

| It waited for | What was done |
| --- | --- |
| Every key to be judged | [It judges its own](judging-lazily.md) |
| 8 MiB of released entries, and their index | Stores say how far they are ready, and no bulk is released beyond that |
| A 20 ms turn at each of its own five passes through the loop | Turns take 10 ms, and three empty passes follow each |
| The answer to an earlier read's question, before asking its own | It asks after 3 ms |

## Stores offer, and the leader releases

[The pace](pacing.md) counted bytes, but a megabyte of the backup takes 0.4 ms to apply and one of reports 30 ms or more. Only the
store can tell. So it offers the entries that are indexed and that it expects to apply in 40 ms, or up to 120 ms in a large fleet
(`control/credit.py`). The leader releases up to the least offer. Small entries, up to 64 KiB in all, need no offer, so a
provision pays no further round trip. Offers only ever hold entries back, so linearizability does not rest on them.

We considered three other designs, and built none of them.

| Design | Why not |
| --- | --- |
| Wait only for what some store has shown | It needs an answer from every replica, and a slow store's reads would still wait for the fastest |
| Release by the fastest store's offer | It loses no time, but reads at the slower stores wait as long as before |
| Wait only for entries that concern the key | Cover and reachability concern every key, and each rule would need a second statement of what it reads |

Smaller releases broke the test for a slow store. The leader had counted a store as busy if an entry was 30 ms old, and a quick
store now never has one. So each log adds up how long its own store has had work, and reports that. Others wait for a store that
is up to about three times as slow.

## What it gained

Larkspur's drill on an idle 32-core machine, three runs each, alternately. Both sides judge lazily, and neither asks after 3 ms.

| | Without offers and short turns | With them |
| --- | --- | --- |
| 50 reads a second: p99, ms | 840, 402, 265 | 272, 368, 357 |
| Settled, s | 3.03, 2.09, 1.68 | 1.95, 1.92, 1.94 |
| 2,000 a second: p99, ms | 949, 899, 909 | 836, 493, 818 |
| Settled, s | 2.32, 2.42, 1.93 | 2.99, 2.03, 2.31 |

**That is no clear gain, and far from the aim.** In `benchmarks.store_share`, which has no agents, the median read fell from 207 to
280 ms to 54 to 84 ms, and the p99 from 930 to 1,376 ms to 256 to 766 ms. Those were four runs each on a very busy machine.

The stamps show why the drill differs. In mid-storm the wait for entries fell from 100 to 190 ms to mostly under 60 ms. But in
the first second 4,200 agents take every core, and the log needs 100 to 350 ms just to give an index. At 2,000 a second the client
then runs out of connections, and reads queue there. Two waits in the store were also left:

- The entry that makes the backup whole waits for the backup's index, for 130 to 340 ms. It is small, so it was released unasked.
  The leader now proposes it only once its own index is done.
- One step of 100 ms judged every key. That has since been mended.

## Once settled

`load:seconds=10` at Larkspur's size, and `benchmarks.overload reads --seconds 12`, on such a machine, alternately. "After" has
all the changes of the same days, and not only these.

| | Before (075d6c2) | After (c2cc2d5) |
| --- | --- | --- |
| 2,000 reads a second: p99, ms | 19,485, 49, 41 | 16, 14, 13 |
| 100 provisions a second: p99, ms | 16,032, 69, 73 | 54, 50, 44 |
| Reads that get through at five times the capacity | 90%, 104%, 109% | 109%, 106%, 83% |

The first run was the machine's first drill. It backed up and failed its verdict, as one such run had before, and we did not find
out why. An earlier 58% under overload did not come back on either side, so nothing was changed for it. It came from a busy machine.
