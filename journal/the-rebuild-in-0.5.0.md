# The rebuild in 0.5.0

**Problem.** The aims were 1 s from the order to settled at Larkspur's size (1x) and 8 s at ten times that, 0.7 and 3 s from
a standby, and a replica of 0.9 and 4 GiB. The rules' thread is the limit, at some 300 µs a host against a floor of 17.
**No aim was shown to be met.** That thread does a fifth less at 4x and about a tenth less at 1x. A store at rest holds 174 MiB less at 1x.

**Method.** We kept one replica's log from drills at 1x, at 1x from a standby (`rollcall drill --standby`) and at 4x, and applied
each with `benchmarks.replay`, from the order until just after settled. The figures are the thread's CPU time, in three runs side by side.
Every version gave the same digest of its answers. These are the logs that we had profiled. Two drills of 1,260 agents with fresh
seeds, one from a standby, then kept every promise.

Other work kept the machine at a load of 25 to 115 on 32 cores. So we compared no wall times, ran nothing at 10x, and did not repeat
the comparison with PostgreSQL at 1x. The storm at 4x lasted 16 s, which gives it more reads and planning than a quick one has.

| CPU ms | Before | After |
| --- | --- | --- |
| 1x | 774, 687, 663 | 692, 604, 590 |
| 1x from a standby | 527, 370, 326 | 411, 335, 301 |
| 4x | 4,410, 4,069, 3,616 | 3,529, 3,334, 2,902 |
| The longest step of a read, at 4x | 15, 14, 13 | 2, 2, 2 |

## What each change gained

| Change | Part of the replay at 4x | Before, ms | After |
| --- | --- | --- | --- |
| Every row of many keys is found in one call of the kernel. Before, each link of a chain took a call | Reads | 665, 703, 677 | 415, 465, 452 |
| A read of an address looked up the addresses of every port that had come since the last read. Now it does so only once some witness has reported | Reads | 415, 465, 452 | 158, 186, 177 |
| Just after a roll call, the leader no longer notes the whole fleet as lagging. Of over 1,000, it notes those that still owe the call of its last look, so one may be overdue a second later | Planning | 432, 354, 311 | 273, 243, 224 |
| `status` no longer searches the backup's hosts for neutron's servers | `status` | 75, 63, 59 | 50, 48, 41 |
| Early returns for a report with no holds and no displaced machine | First reports | 1,867, 1,790, 1,551 | 1,777, 1,684, 1,477 |
| Subnets with no network are counted, not searched for after each new subnet | Reads | 177, 165, 143 | 102, 96, 87 |
| A hold that ends skips the addresses that have arrived. This is within the noise | First reports | 1,777, 1,684, 1,477 | 1,752, 1,693, 1,444 |

Two changes are for memory, with one drill each at 1x. Python's arenas come 8 MiB at a time instead of 32, which took a store from
129 to 81 MiB before the order. And the heap is trimmed after a storm: 5 s after settling it held 23 MiB instead of 146.
The replica's peak fell only from 1,480 to 1,413 MiB, and earlier runs had peaks from 1,392 to 1,498.

Two more are kept on a profile's word, **with no measured gain.**

- **Scopes are not counted** for the first 10 s in which a large rebuild has its backup and waits for answers. Counting took 8% of the
  thread's samples at 1x, and 11% from a standby, and settling throws that count away. The replay has no such counter.
- **An empty store touches 150 KiB for each agent that connects,** on two other threads, and frees it (`first_touch.py`). On a fresh
  machine 0.4.0's first drill took 3.8 s and 7.2 CPU s in the store, and the next ones 2.2 to 2.5 s and 2.0 to 2.3. Our machine had long
  since touched all its memory. `benchmarks/first_touch.py` shows on a fresh one whether freed pages stay cheap. They do not, so [a reserve](a-reserve-of-memory.md) has replaced this.

## Against 0.4.0 on a quiet machine

Afterwards 0.4.0 (a0bdc81) and c9898131 took turns on a fresh, idle 32-core AMD EPYC virtual machine, at 1x. Each drill had a fresh seed.
Every promise was kept, and no checked answer was wrong.

    python benchmarks/drill_cpu.py --preset larkspur --script default:seconds=6
    python -m benchmarks.conflicts --scale 1 --repeats 1 --seed 90417
    python -m benchmarks.store_share --repeats 1

| | 0.4.0 | c9898131 |
| --- | --- | --- |
| Order to settled, s | (3.55) 2.31, 2.56 | 2.42, 2.48, 2.42 |
| Reads' p99 in the storm, ms | (548) 211, 259 | 377, 211, 277 |
| Median read of the whole drill, ms | (45) 19, 36 | 45, 43, 60 |
| Median provision, with those that wait for the storm, ms | (1,995) 858, 822 | 614, 850, 791 |
| A replica's peak, MiB | (1,578) 1,513, 1,528 | 1,513, 1,507, 1,483 |
| Export, s | (4.25) 2.54, 2.38 | 2.81, 2.77, 2.93 |
| With 37,256 conflicts: settled, s | 5.82, 5.78, 5.66 | 2.26, 2.35 |
| All counted, s | 15.81, 15.88, 15.95 | 2.26, 2.35 |
| `diff`, s | 2.24, 1.97, 1.88 | 1.45, 1.43 |
| `queue`, s | 3.48, 3.53, 3.66 | 3.11, 3.09 |
| The longest read, s | 0.54, 0.46, 0.40 | 0.20, 0.21 |
| A store's memory, GiB | 1.28, 1.38, 1.33 | 0.79, 0.78 |
| `store_share`, beside 200 reads a second, s | Not run | 1.45, 1.30 |
| Those reads' p99, ms | Not run | 117, 114 |

Brackets mark the machine's first run. The last turn had time only for its drill.

**Mass conflicts are counted nearly seven times as fast. The ordinary rebuild is no faster, and its export and median read are slower.**
The first run fell to 0.4.0, so this does not show what touching memory early gains.

### What the ledger's redesign cost

Before any work on speed, 0.4.0 and 0a492a1 ran `drill_cpu.py --preset larkspur` on a quiet 32-core machine. Every promise was kept.
That script is longer, so its provisions cannot be compared with those above.

| | 0.4.0 | 0a492a1 |
| --- | --- | --- |
| Settled in the first run, s | 3.77, the machine's first | 2.49 |
| Settled, s | 2.47, 2.15, 2.43 | 2.35, 2.89, 2.71 |
| Median provision, ms | 57, 48, 57 | 72, 94, 115 |
| Export, s | 2.3, 2.5, 3.1 | 3.3, 3.9, 3.4 |

## What did not help

- **Prefetching a report's rows** ([the patch](../experiments/prefetching-rows)): stamping took 284 and 319 ms at 4x, against 308 and 368,
  and the whole did not move. Stamping is under a tenth of the thread, so we did not move it to other threads either, as the roofline had proposed.
- **Lots of 3 MiB instead of 8** saved 34 MiB of a store at the moment of settling, and none at rest. We could not time their cost at 10x.
- We expected reports to hold the gain. Most of it was in reads and planning, where several rules each walked all hosts,
  subnets or new ports.
- The backup's reader spends a quarter of its 2.7 CPU s on dictionaries, also for columns in which nearly every value differs. We left that,
  since other blocks give a backup another id, and a store would take the same files for another backup.

## What stands in the way

| Aim | Limit |
| --- | --- |
| Order to settled, and the store's share | A first report takes 60 to 105 µs, of which stamping is about 15. The rest is Python that waits for memory, and no other line has over 4% of the thread. In all it is 140 to 210 µs a host before the loop and its sockets, or 7 to 9 s at 10x by arithmetic. Less needs a host's facts in columns, or compiled rules. We tried neither |
| From a standby | An unchanged baseline is cheap. Two thirds of saving reports goes on the sixth of the hosts that the script changes during the scan, whose rows end one by one. Judging those keys is a further quarter of the thread |
| Both | `status` says "settled" only once every key is judged. In one drill at 1x that took 0.13 CPU s after the last report, a third of it on volumes |
| Reads' p99 | It was 220 to 350 ms at 1x on this machine, before and after. A read waits for all that is released, which is [40 to 120 ms of work](what-a-read-waits-for.md) by design, and here also for cores |
| Memory | The columns alone take 555 MiB at 1x: 138 of text, 51 of offsets, 105 of the addresses' codes and 154 of their indexes. The other processes take about 450 MiB. The aim needs addresses as numbers, which changes every reader |
