# Figures of earlier builds

The manual has only figures of the present release. These stood there before 0.7.0, and most were not measured again.

## Provisions and conflicts

This table is of 73212b90, shortly before 0.6.0. At a twentieth of Larkspur, with 100 plain provisions a second to a few hot subnets, and 500 reads:

    python -m benchmarks.costs --seed N --rollcall PATH    # PATH is the version's `rollcall`

| Under load, with a dark rack | 73212b90 | 0.5.0 |
| --- | --- | --- |
| Provisions granted | All 1,000 in each run | The same |
| Provisions' p50 | 99, 80, 96 ms | 79, 76, 63 ms |
| Provisions' p99 | 190, 107, 136 ms | 120, 105, 87 ms |
| Reads' p99 | 45, 14, 19 ms | 16, 14, 11 ms |
| Resources left `unknown` | 19.7, 18.4, 19.4% | The same |

The rest of this section is of c9898131, before the fixes of 0.6.0, on such a machine. [The journal](the-rebuild-in-0.5.0.md#against-040-on-a-quiet-machine) compares 0.4.0.

With 31% of VMs in conflict, by `python -m benchmarks.conflicts`, whose clock starts at the first report:

| What | Measured | Target at 10x |
| --- | --- | --- |
| Settled, with all 37,256 conflicts counted | 2.26, 2.35 s | 25 s; 30 s to count |
| `diff` | 1.45, 1.43 s | 5 s: **missed** |
| `queue` | 3.11, 3.09 s | 1 s: **missed** |

[At 10x](conflicts-by-shape.md), in one process on a shared machine, judging took 14.6 CPU s, `diff` 15 and `queue` 31.

## Other figures

These are single runs of `python -m benchmarks.NAME`, earlier in 0.5.0's development. Only `gaps` had an idle machine.

| What | Measured | NAME |
| --- | --- | --- |
| A standby's year | Memory went from 451 to 458 MiB; disk stayed under 87 MiB | `standby_year --scale 0.05` |
| A standby at full size | A backup takes 3 to 6 s, and `readiness` 3 to 5 s | `standby_year --days 8` |
| The longest gap at 100 provisions and 2,000 reads a second: a leader killed; paused; members changed | 0.06 s; 2.05 s; up to 0.77 s. The last two **miss** 2 s and 0.5 s | `gaps` |
| After a site's loss and then a power cut | 12.9 s, which **misses** 5 s | `gaps` |

## A map's nightly rehearsal

`python -m benchmarks.mapped_repair postgresql --rehearsal` took 328 s and 4.8 GiB, in one run on three cores of a busy machine, early in 0.7.0's development.
It had a comparison of two dumps that the benchmark now skips, since its two are the same.

## The first fleet of 0.7.0

0.6.0 and 5f525176 took turns on five 8-core replicas and 50 four-core machines for the agents. The checker found every promise kept in each run but 0.6.0's at 10x, which was not checked.

| | 5f525176 | 0.6.0 | Target |
| --- | --- | --- | --- |
| Larkspur, order to settled | 3.2, 3.1, 4.4 s | 5.1, 5.4, 3.7 s | 1 s: **missed** |
| Its reads' p99 over the script | 0.57, 0.57, 0.37 s | 0.67, 0.64, 0.32 s | 0.1 s: **missed** |
| Its replica's peak memory | 1.5 GiB | 1.5 GiB | 0.9 GiB: **missed** |
| 10x, order to settled | 43 s | 90 s | 8 s: **missed** |
| Its reads' p99 | 8.5 s | 30 s | |
| Its export | 57 s | 52 s | 8 s: **missed** |
