# Version 0.4.0 against 0.3.0

**Question.** The data path was rebuilt for speed. What did that gain on one machine, and what did it cost?

**Answer.** Larkspur's drill settles in 2.4 s instead of 4.3 s, and the store's share takes 1.2 s instead of 1.6 s. A replica
needs about 220 MiB more, reads in the storm are slower, and a restart is no faster. One drill under heavy reads failed its verdict.

The figures are from three idle virtual machines with 32 AMD EPYC cores, one for each commit named below. TLS and fsync are on,
each drill has a fresh seed, and answers are checked. Runs are in order, and none is left out. No drill sent a row again.

## Side by side

0.3.0 (911c35d) and 7f92a23 ran alternately. Each one's first run, in brackets, was a warm-up. Every promise was kept.

    python benchmarks/drill_cpu.py --preset larkspur --script default
    python -m benchmarks.peers --only rollcall --repeats 3

| What | 0.3.0 | 7f92a23 | Target |
| --- | --- | --- | --- |
| Order to settled, s | (5.62) 4.34, 4.27, 4.19 | (2.25) 2.42, 2.86, 2.21 | 2.5: met in two runs of three |
| Connecting, before the order, s | (14.8) 5.4, 5.0, 5.5 | (5.3) 5.3, 6.0, 5.1 | |
| Backup read, s | (0.89) 0.47, 0.44, 0.57 | (1.10) 1.15, 1.37, 1.23 | |
| Backup saved, s | (3.02) 1.98, 1.83, 1.87 | (2.09) 2.23, 2.68, 2.03 | |
| Reads at 50/s, p99, ms | (1,052) 347, 286, 429 | (439) 411, 561, 437 | **Worse** |
| Export as CSV, s | (2.83) 2.51, 1.89, 1.94 | (1.58) 1.73, 1.77, 1.60 | 10: met |
| Memory of a replica, MiB | (1,265) 1,260, 1,261, 1,278 | (1,464) 1,490, 1,518, 1,475 | 1,024: **missed, and worse** |
| The store's share, s | 1.57, 1.71, 1.63 | 1.23, 1.18, 1.18 | 0.8: **missed** |

In an earlier series on the same kind of machine, a6bc120 settled in 14.7, 8.6 and 10.7 s, and 0.3.0, run alternately, in 3.84, 4.64 and 4.04 s.

The drill now settles 0.2 s after the backup is saved, so the backup is the next thing to shorten. It is read
[while the agents scan](ordering-before-the-backup.md), and that takes over twice as long as reading it alone did.
A replica has three more processes for HTTP, which may explain much of the memory. We did not measure that apart.

## Against peers

At cd6bc1c, in turn on one estate. The first round was the machine's first work. Every answer was right.

    python -m benchmarks.peers --bin FOLDER --only rollcall postgres duckdb duckdb-memory --repeats 4

| System | Done, s | Median |
| --- | --- | --- |
| Rollcall | 1.83, 1.49, 1.46, 1.47 | 1.48 |
| PostgreSQL 18.6, two standbys | 6.42, 4.50, 4.06, 4.26 | 4.38 |
| DuckDB 2.0.1, saved in one file | 0.77, 0.70, 0.71, 0.62 | 0.71 |
| DuckDB 2.0.1, nothing saved | 0.33, 0.32, 0.38, 0.28 | 0.33 |

**Both aims are missed.** Rollcall has three times PostgreSQL's speed, not five, and half of DuckDB's, not twice. DuckDB starts with
the rows in its own process, and has no replicas, no TLS and no index to read from afterwards.

## Other scripts

These were not run beside 0.3.0, whose published figures are from another machine. `load` ran at 495ebd0, and the rest at cd6bc1c.

| | `default:seconds=10,reads=2000` | `restart` | `leader-kill:seconds=10,kill_ms=1500` | `load` |
| --- | --- | --- | --- | --- |
| Verdict | **Failed**, kept, kept | All kept | All kept | All kept |
| Order to settled, s | 4.18, 2.52, 2.75 | 2.52, 2.65, 2.42 | 2.77, 3.17, 3.02 | 2.94, 2.46, 2.24 |
| Connecting, s | 13.8, 5.4, 5.3 | 5.2, 5.8, 5.5 | 5.5, 5.5, 5.5 | 6.7, 5.9, 5.3 |
| Reads, p99, ms | 7,590, 1,120, 1,197 | 2,074, 2,079, 2,181 | 503, 711, 542 | 13, 28, 25 |
| Memory, MiB | 1,517, 1,520, 1,486 | 1,454, 1,477, 1,498 | 1,507, 1,469, 1,580 | 1,456, 1,501, 1,462 |

- **The failed verdict** was its machine's first drill. After it had settled, reads backed up for as long as 9.3 s. Some then said
  `unknown`, naming a host as unreachable, where the evidence decides. Its seed and logs were not kept, and the cause is not established.
- **Reads at 2,000/s through the storm miss** their 100 ms, and are slower than 0.3.0's 590 to 810 ms.
- **A restart misses** its 2 s. The store settled 3.79, 3.83 and 4.09 s after it was started, which was 0.5 s after the kill. 0.3.0 took 3.2 to 4.4 s.
- In `load`, the provisions' p99 was 42, 72 and 76 ms, within 100. Reads **missed** their 20 ms in two runs. 0.3.0 had 9 to 11 ms.

## Awkward estates

`python -m benchmarks.awkward --sizes 1` ran once at 495ebd0, while another process generated an estate. We stopped it in the third of seven shapes.

| Shape | Commands run | Slowest | Longest read; target 250 ms | Longest step |
| --- | --- | --- | --- | --- |
| `stale-copies` | 20 | `list vm`, 3.7 s | 152 ms | 61 ms |
| `template` | 19 | `report`, 3.1 s | 22 ms | 40 ms |
| `static-address` | The first 6 | `explain vm`, 7.9 s, and the stop may have cut it short: **over 5 s** | 23 ms | 42 ms |

## Not measured

The store's share and memory at ten times Larkspur have no figures here, since making the estate outlasted the 250 s that we allowed.
`benchmarks.bulk` likewise outlasted its 135 s.

## Before the last work on speed

Commits 7f92a23 to 495ebd0 settled in 2.4, 2.9 and 2.2 s on one machine, and 7c7dd7a in 1.9 to 2.0. Reads at 2,000 a second had a p99
of 7.6, 1.1 and 1.2 s, and now 0.6 to 0.7. A restart took 3.8 to 4.1 s, and now 1.9 to 2.3, but the later runs had their bytecode
compiled beforehand, which saves each process 0.3 to 0.5 s at its start. Memory is unchanged.

## The two versions in full

0.3.0 is commit 911c35d. "This version" is the commit named beside each table.

An idle 32-core AMD EPYC virtual machine runs three replicas and all the agents. This version and 0.3.0 ran alternately: commit 916988b with
`default`, and commit 0907fe3 with `load`. Both have those guards. Each one's first run on the fresh machine is in brackets. Every run kept every promise.

    python benchmarks/drill_cpu.py --preset larkspur --script SCRIPT

| What | Script | Measured | 0.3.0 | Target | |
| --- | --- | --- | --- | --- | --- |
| Order to settled | `default` | (3.00) 2.48, 2.21, 2.40 s | (6.90) 4.49, 4.63, 4.44 s | 2.5 s | Narrowly met, and **missed** in the first run |
| Reads at 50 a second through the storm, p99 | `default` | (2,688) 204, 167, 210 ms | (1,192) 334, 405, 559 ms | | |
| A replica's memory, all its processes | `default` | (1,554) 1,523, 1,501, 1,560 MiB | (1,260) 1,230, 1,209, 1,251 MiB | 1,024 MiB | **Missed**, and worse |
| Export as CSV | `default` | (3.8) 3.3, 2.2, 2.3 s | (3.3) 2.0, 2.3, 2.0 s | 10 s | Met |
| Connecting the agents, before the order | `default` | (7.4) 6.8, 6.1, 6.3 s | (17.2) 5.8, 6.0, 5.6 s | | |
| Settled: provisions at 100 a second, p99 | `load` | (9,187) 91, 97, 97 ms | (68) 63, 60, 67 ms | 100 ms | Worse, and **missed** in the first run |
| Reads at 2,000 a second beside them, p99 | `load` | (11,988) 19, 28, 20 ms | (9) 9, 10, 10 ms | 20 ms | **Missed**, and worse |

On another such machine, commit 031e453 settled in (2.20) 2.48, 2.64 and 3.06 s, so the target is not met reliably.

These are from commit 7c7dd7a, on two such machines:

| What | Script | Measured | 0.3.0 | Target | |
| --- | --- | --- | --- | --- | --- |
| The store's share | See below | 1.09, 1.08 s | 1.61, 1.77, 1.77 s | 0.8 s | **Missed** |
| Reads at 2,000 a second through the storm, p99 | `default:seconds=10,reads=2000` | 647, 605, 742 ms | | 100 ms | **Missed** |
| Whole store restarted, to settled | `restart` | 2.3, 1.9, 2.2 s; no row sent again | | 2 s | **Missed** in two runs |

The first whole version, a6bc120, took 13.5 and 10.6 s to settle on the second machine.

An idle agent cost its gateway 83 µs a second in 0.3.0, against 39. A libvirt agent then took about 1% of a core and 60 MiB.

## Failures that are not explained

Three failures are not explained. None gave a wrong answer.

- Three times, a machine's first drill backed up under 2,000 reads a second: in the table above, and twice on earlier commits, where it
  failed its verdict. That client's [copies kept a backlog alive](retry-storm.md). The drill has not been measured since.
- On an overloaded machine, the zombie's visit made some 180 agents miss their heartbeats, so four reads were needlessly `unknown`.
- On that machine, reads got no answer for up to 11 s after all five replicas had restarted under load and said that they were serving.
