# What the fixes of 0.6.0 cost

**Problem.** Many fixes add a doubt, a wait or a refusal. What do they cost together, in time, in requests granted and in resources left `unknown`?

**Answer.** They cost time, and next to no availability in these drills. In medians, Larkspur settles in 3.69 s instead of 2.78, and its first
provision ends at 3.52 s instead of 2.31. A replica takes 1,576 MiB instead of 1,534. Under load a provision takes 96 ms instead of 76.
Each of these was worse in all three pairs. Both versions granted every plain request, and as many of the mixed ones.
At most 25 more resources were left `unknown`, of 2.7 million. We did not look for which fixes take the time.

## Method

0a492a1 (0.5.0) and 73212b90 (shortly before 0.6.0) ran in turn, the old one first, on a 32-core AMD EPYC virtual machine with 128 GiB that ran
nothing else. There was no warm-up. Each pair had a new seed. From the new checkout, with `ROLLCALL` naming each version's own `.venv/bin/rollcall`:

    $ROLLCALL drill --preset larkspur --seed N
    python -m benchmarks.costs --seed N --rollcall $ROLLCALL

The three drills of `costs` were started one by one, so that a failure could hide no other. Its summary was also taken of Larkspur's output.
Each drill checks every answer. Of the 24, 23 ended and kept every promise. The other has no result: 0.5.0's `restart` with seed 40000
was ended after 43 s by our limit of three minutes a run. The other five took 48 or 49 s.

Every cell below reads "0.5.0 → new". A provision's latency counts only those granted.

## Larkspur, beside a dark rack

The 120 provisions are mixed: about half go to a few hot subnets, and some must be refused.

| Seed | 40000 | 40001 | 40002 |
| --- | --- | --- | --- |
| Settled, s | 3.75 → 3.99 | 2.78 → 3.69 | 2.35 → 3.13 |
| First provision, s | 3.55 → 3.96 | 2.31 → 3.52 | 2.18 → 3.12 |
| A replica's peak, MiB | 1,573 → 1,604 | 1,517 → 1,576 | 1,534 → 1,559 |
| Reads' p99, ms | 894 → 1,601 | 289 → 258 | 282 → 249 |
| Provisions' p50, ms | 364 → 2,463 | 143 → 538 | 110 → 209 |
| Provisions' p99, ms | 3,620 → 7,492 | 2,593 → 3,693 | 2,393 → 3,088 |
| Granted, of 120 | 80 → 80 | 86 → 86 | 95 → 95 |
| `unknown` | 59,374 → 59,399 (2.2%) | 61,684 → 61,683 (2.3%) | 60,213 → 60,212 (2.2%) |

In each pair, both versions gave each reason for refusal equally often.

## A twentieth of Larkspur

The dark rack is a far larger part of this estate, so more is `unknown`.

| `default` | 40000 | 40001 | 40002 |
| --- | --- | --- | --- |
| Settled, s | 0.41 → 0.42 | 0.46 → 0.43 | 0.44 → 0.45 |
| A replica's peak, MiB | 448 → 456 | 452 → 459 | 444 → 461 |
| Reads' p99, ms | 12.1 → 16.4 | 14.9 → 16.4 | 17.6 → 15.3 |
| Provisions' p50, ms | 54.2 → 64.9 | 52.6 → 58.3 | 50.2 → 57.6 |
| Provisions' p99, ms | 396 → 399 | 447 → 410 | 434 → 389 |
| Granted, of 120 | 96 → 96 | 87 → 87 | 84 → 84 |
| `unknown` | 26,944 → 26,944 (20.1%) | 25,144 → 25,144 (18.8%) | 26,526 → 26,526 (19.8%) |

`load` sends 100 plain provisions and 500 reads a second, for 10 s. A plain provision asks for any address of a hot subnet that stays open.

| `load` | 40000 | 40001 | 40002 |
| --- | --- | --- | --- |
| Settled, s | 0.42 → 0.44 | 0.43 → 0.40 | 0.41 → 0.47 |
| A replica's peak, MiB | 448 → 457 | 448 → 460 | 454 → 463 |
| Reads' p99, ms | 15.6 → 45.4 | 13.9 → 14.2 | 11.0 → 19.0 |
| Provisions' p50, ms | 78.8 → 98.5 | 75.8 → 79.5 | 62.6 → 96.0 |
| Provisions' p99, ms | 120 → 190 | 105 → 107 | 87 → 136 |
| Granted, of 1,000 | 1,000 → 1,000 | 1,000 → 1,000 | 1,000 → 1,000 |
| `unknown` | 26,944 → 26,944 (19.7%) | 25,144 → 25,144 (18.4%) | 26,526 → 26,537 (19.4%) |

| `restart` | 40000 | 40001 | 40002 |
| --- | --- | --- | --- |
| Settled, s | none → 0.45 | 0.45 → 0.45 | 0.42 → 0.46 |
| A replica's peak, MiB | none → 462 | 446 → 469 | 447 → 458 |
| Reads' p99, ms | none → 1,631 | 1,621 → 1,722 | 1,470 → 1,646 |
| Provisions' p50, ms | none → 58.7 | 58.3 → 56.3 | 49.3 → 60.3 |
| Provisions' p99, ms | none → 1,312 | 452 → 452 | 920 → 1,294 |
| Granted, of 182 | none → 129 | 112 → 112 | 118 → 118 |
| `unknown` | none → 26,944 (20.1%) | 25,144 → 25,144 (18.7%) | 26,521 → 26,537 (19.8%) |

## How far to trust it

The virtual machine's host had other tenants. For each whole run of four drills:

| Seed | 40000 | 40001 | 40002 |
| --- | --- | --- | --- |
| CPU time, s | 1,172 (cut short) → 934 | 829 → 902 | 800 → 880 |
| Time that its cores waited for the host's, s | 53 → 41 | 4 → 17 | 2 → 11 |

- The first pair was disturbed most. In the other two the new version waited longer for the host, so part of its loss may be noise.
  Its median time to settle lies within 0.5.0's range. Three pairs show the direction, and not the size.
- Each version ran its own drill. The new one holds a request until the script's earlier events have been played.
- The machines are simulated. What the fixes cost on real libvirt, OpenStack or a hand-back is not in these figures: see each [bug's file](bugs/README.md).
- Fixes that came after 73212b90 were not timed.
