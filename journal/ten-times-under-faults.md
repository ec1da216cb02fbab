# Ten times Larkspur, under faults

**Problem.** [The storm](the-storm-on-many-machines.md) left 10x at 40 s, with the rules thread as the limit, and a collapse when
two replicas were cut off. This entry has the runs on separate machines after [hosts](one-record-for-a-host.md),
[judging](judging-lazily.md), [the index](index-throughput.md) and [crowds](crowds.md) had been worked on. The replicas were
five 8-core virtual machines with tunnelled links. Each fleet had other machines, whose speeds differ by up to a factor of two.

## Halfway, on 64 agent machines

These runs are of 5c4ea5b, with four agents to a process and a profiler on the stores. None was judged.

| Run | Settled, s |
| --- | --- |
| 1x | 2.7 |
| 10x | 31.3; all reports were in at 17 |
| 10x, two replicas cut off from 13 to 29 s | 38.0, with no lost lease on the other three |
| 10x, one replica at 160 Mbit/s | Not by 52 |
| 10x, 1 Gbit/s and three sites | Not by 52 |

They showed four things that one machine had hidden.

- **The limit had moved to the first touch of memory.** The rules thread was 55 to 65% busy. In `perf`, 50 to 53% of the whole
  store was in `make_pages`, nearly all of it the kernel zeroing pages that the hypervisor first had to supply. Our own C was
  14%, Python 14% and zstd 7%. We had guessed cache misses.
- **A tail of 14 s followed the storm.** Counting scopes judged every key in one step of 1.2 to 1.9 s. The snapshot's child was
  forked before the store had settled, so each page that the rules wrote had to be copied.
- **A trickle of returning hosts kept the store from ever settling.** Each moved the roll call that it waited for.
- **656 agents on one core are too many.** The old controller's visit costs each 11 ms, so they missed heartbeats. That made the
  trickle. We had saved on machines, and it spoiled two runs, but it found the fault above.

We could have touched the pages when the replica starts. That would move work before the clock, so they are made from the order on.

## After those fixes, on 200 agent machines

A process for each agent, a fresh seed each, and no profiler. The first two rows are of 0bb52ca, and the others of 1a50a9a on
another fleet. Their script was `default:seconds=36`, or `leader-kill` with the same.

| Run | Seed | Settled, s | Reads' p99, s | Verdict |
| --- | --- | --- | --- | --- |
| 1x | 736190 | 2.9 | 0.41 | Kept |
| 10x | 162305 | 20.6 | | None: we stopped it before its export had ended |
| 10x, two replicas cut off from about 5 to 21 s | 350873 | 26.7 | 1.93 | Kept |
| 10x, one replica at 160 Mbit/s | 391625 | 25.5 | 1.17 | Kept |
| 10x, replicas at 1 Gbit/s, in three sites 20 ms apart | 235853 | 16.1 | 0.40 | Kept |
| 10x, the leader killed at 9 s | 334328 | 17.4 | 0.72 | Kept |
| 10x, a follower without power at about 12 s, and restarted with an empty disk 6 s later | 506777 | 19.1 | 0.86 | None: the check had not ended |

The empty replica counted again some 14 s after its start. In every run the old controller visited all 42,000 agents at 33 or 37 s.
No replica that was in touch lost a lease, and no row was sent twice in a judged run. After the leader was killed there were two
elections, where one would do. The run with three sites had no election and no change of store.

The second fleet never ran 10x without a fault, so we cannot say what each fault cost there. Its two fastest runs beat the first
fleet's clean one, which shows how much the machines matter. More machines were joining its network during all five runs.

**Where the 20.6 s went.** The storm took 18 s, at about 3,000 hosts a second, with the store on 3 to 4 of its 8 cores and the rules
thread 60% busy. The roll call and its judging took the other 2.6. The link and the disk allow 5 s. A replica touches over 7 GiB, so at
15 µs a page that alone is some 28 CPU s. Fewer bytes a row is the next thing to try; we did not change them.

## The thousand machines that ran nothing

We grew the second fleet from 208 to 1,000 machines while the fault runs went on, to save the cost of a second start. Adding 200
took 162 s, the next 200 took 190 s, and from those we expected 330 s for the last 392. They took about 530 s. All 1,000 were up,
with one minute of our allowance left, which went on fetching the results above. **So no rebuild has run on them.** Stopping at
800 would have left enough for four runs. Starting machines gets slower as the fleet grows: leave twice the estimate.

## The runs against their floors, targets and 0.3.0

Larkspur has 70 MB of encoded rows. Each replica had four gateways, and each machine one core for its tunnelled link.

Each figure is one run, of commit 0bb52ca or 1a50a9a. The runs with faults had other machines than the two without, and
more machines were joining their network meanwhile. At 10x the script's zombie visits all 42,000 agents after the rebuild has settled.

| What | Measured | Floor | Target | |
| --- | --- | --- | --- | --- |
| Larkspur | 2.9 s; 0.3.0 took 5.2 s on other such machines | 0.5 s | 2 s | **Missed** |
| 10x; the checker did not judge this run | 20.6 s; 0.3.0 took 195 s | 5 s | 12 s | **Missed** |
| 10x, leader killed at 9 s | 17.4 s | | 3 s more | No clean run to compare |
| 10x, two replicas cut off for 16 s | 26.7 s; the other three kept their leases | | | |
| 10x, a replica restarted with an empty disk; not judged | 19.1 s; it caught up in 14 s | | | |
| 10x, one replica at 160 Mbit/s | 25.5 s | | The majority's pace | **Missed** |
| 10x, replicas at 1 Gbit/s, in three sites 20 ms apart | 16.1 s | | No collapse | Met |
| Reads at 50 a second through the storm, p99 | 0.41 s; at 10x in three sites 0.40 s | | 0.1; 0.25 s | **Missed** |
| What the busiest replica sends at 10x, against the rows' size | 0.96, 0.94 times, in the first 21 s | 0.8 | 1.5 | Met |
| Leases lost, elections or changes of store from load alone | None, in the two runs at 10x where no replica failed or lagged | | None | Met |
| A replica's memory | 1.5 GiB; 7.1 to 7.5 GiB at 10x | | 1; 6 GiB | **Missed** |

At 10x the storm takes 13 to 21 s, and the roll call 2 to 6 s. Half of a store's time in the storm is the first touch of its memory.

These were last measured before the latest changes for speed, at commits 7f92a23 to 495ebd0:

| What | Measured | Target | |
| --- | --- | --- | --- |
| 3x | 8.6 s | 4 s | **Missed** |
| Larkspur, leader killed at 1 s | 3.5 s, against 2.7, 3.6 and 2.7 s | 1 s more | Met |
| Settled, with 100 provisions and 2,000 reads a second, p99 | Provisions 504, 246 ms; reads 435, 52 ms. In the first run the clients' machine had other work | 100; 20 ms | **Missed** |
| All five killed: the slowest provision | 5.2 s; no row sent again | 2 s | **Missed** |
| From `rollcall init` to the first new VM | 32 s | 120 s | Met |

The last row includes copying the 14 MB bundle to the 200 machines, and enrolling 4,200 real agents with `exec` sources. Rollcall
was already installed on the replicas, no rack was dark, and the checker did not judge that run.
Not run at 10x: power lost on all five, and provisions on a settled store.
