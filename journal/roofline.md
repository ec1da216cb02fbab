# The rebuild against its floor

**Problem.** On 206 machines 0.3.0 took 195 s at ten times Larkspur, where the hardware allows about 5. This entry sets each
phase against its floor, and says which change gained what. The machines are those of
[the storm](the-storm-on-many-machines.md). Figures in different rows are from different runs. They date from when 10x took 40 s;
[the next round of changes](ten-times-under-faults.md) halved that, and moved the limit to the first touch of memory.

## The floor

Larkspur is 5.8 million rows in 70 MB, and 10x is 734 MB. Indexing a row takes 135 ns. A replica receives 168 to 205 MB/s when
all five send, and syncs 700 MiB in 2.8 to 4.8 s. Phases overlap, so the floor of the whole is about that of the slowest:
0.5 s at 1x, and 5 s at 10x.

| Phase, alone | Floor at 10x | Now | Before | Entry |
| --- | --- | --- | --- | --- |
| Reading the backup, on 8 cores | 2.3 s | 3.8 s, beside the storm | 5.6 s, with nothing else running | [ordering-before-the-backup](ordering-before-the-backup.md) |
| Saving 734 MB on five replicas | 2.9 to 3.5 s | 4.8, 5.8 s | 19.2 s | [spreading](spreading.md) |
| Indexing, at 3x | 0.45 s | 1.9, 2.2 s | 5.0, 5.3 s | [row-index](row-index.md) |
| The rules' work for 42,000 hosts | 0.7 s | 4.7 s | 10.8 s | [the-rules-thread](the-rules-thread.md) |
| An idle agent at its gateway, a second | 12 µs | 39 µs | 83 µs | [heartbeats](heartbeats.md) |
| **The whole, together** | **5 s** | **40, 40, 61 s** | **195 s** | [the-storm-on-many-machines](the-storm-on-many-machines.md) |

The 195 s had a profiler on two stores, and the zombie came at 97 s, so the ratio is rough.

## Why the whole is so much more than its parts

The first two phases are within twice their floors. The rules' thread is not, and in the fleet it does far more than its
benchmark: about 25 CPU s against 4.7. It also stamps rows, judges keys and serves reads. And on those machines a cache miss takes
330 to 420 ns, and the first touch of a page 12 µs in the storm. So it is the limit, at five times the floor of the whole.

Putting the parts together made things worse at first. With every part faster alone, Larkspur took 6.6 s, against 0.3.0's 5.2.
Queues that were sized for one machine left the stores idle. We measured the whole fleet too late: the last roll call (3 to 4 s at 10x),
and the backup's parts waiting for the order that names them (1 s at 1x), were found but not mended.

## What we would try next

- Send the backup's parts before their order is applied. On one machine they are now the last thing saved.
- Judge a moved VM once, not again when its host answers.
- One record for each host, in place of a dozen dictionaries.
- If that is not enough, split the rules by network. We avoided it, because a VM's ports, addresses and volumes cross any such split.
