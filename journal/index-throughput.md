# When the index sets the pace

**Problem.** Once the rules' thread had less to do, it stood idle for half of a storm at ten times Larkspur, waiting for rows
to be indexed. A timeline of one store showed lots of 34 MB that took 130 to 600 ms each, one after another. On separate machines
the index threads used 50 CPU s, and `perf` gave 53% of the whole store to the first touch of pages, at 15 to 20 µs each.

Unless another place is named, figures are from one 32-core machine that was busy with other work. So they are CPU seconds and
counts, of one run each.

## Where the time went

The agents' 33 million rows at 10x, with each step timed alone. Eight threads were allowed, and 2.3 were busy on average.

| Step | Seconds | CPU s | What limits it |
| --- | --- | --- | --- |
| Decompressing | 0.96 | 2.6 | zstd |
| Making pages | 1.11 | 2.7 | 977,000 faults. A thread took 2 MiB at a time, and a lot has few such stretches |
| Copying and hashing | 0.60 | 1.2 | |
| Linking | 1.08 | 1.5 | One thread for each index |
| Finding each row's company | 1.92 | 5.3 | Up to six cache misses, one after another |
| Summarising | 0.78 | 1.4 | One thread for each report |

## The changes

| Change | What it gained by itself |
| --- | --- |
| Searches go in batches of 128, and each asks for its memory before any needs it (`search.c`) | Finding company took 3.0 CPU s instead of 5.3, and placing the backup's addresses 0.6 instead of 1.4 |
| Threads are kept, and a step waits only for items that were begun (`crew.c`) | 2.2 to 2.4 CPU s at 1x, against 2.3 to 2.5, which proves nothing. It makes small lots affordable |
| Four lots of 8 MiB are under way at once, in place of one of 32. Each only lays out and links after the one before | Not timed alone. See below |
| Pages are made in shares of 128 KiB, by a touch that changes no byte, so all lots make theirs at once | Not timed alone |
| The early order guesses the rows. Indexes get their size once, and idle threads make the first 300 MiB of each side | At 1x, 119,000 of 190,000 faults come before the first report. The rest of the intake took 1.7 CPU s instead of 2.0, with the same memory |

No page is made before the order. A wrong guess wastes at most those pages and one index for each table.

The store's share has no early order, so it shows the first three changes, and the rules' gains of the same days. On an idle
32-core machine, alternately, three rounds of three runs:

| | 075d6c2 | Now, before the last two changes |
| --- | --- | --- |
| Reports and backup saved, s | 0.88 to 0.96; 1.26 to 1.56; 0.79 to 1.06 | 0.68 to 0.70; 0.82 to 0.85; 0.59 to 0.62 |
| Done, s | 1.20 to 1.26; 1.85 to 2.13; 1.07 to 1.46 | 1.09 to 1.20; 1.25 to 1.35; 0.93 to 0.98 |

The host was busy in the second round. With all the changes, on another such machine, the quiet rounds took 1.10 to 1.19 s against
1.29 to 1.49 s, and the busy one 1.63 to 1.86 against 1.75 to 1.92. The target of 0.8 s is **missed**. After the rows, the roll call and judging take 0.1 to
0.2 s, and `diff` 0.25 to 0.3 s.

In one of three drills on that machine, its first, the rules' thread stood still for 0.4 s just after the order, while pages
were being made ahead. We do not know whether that was the cause.

## What did not help

- **Smaller lots, one at a time.** At 1x the best of five runs took 0.90 s with 4 MiB, 0.73 with 8, 0.54 with 16 and 0.62 with 32.
  Each lot has steps for one thread, so only overlapping them helps.
- **For `diff`: a shorter switch interval, and keeping freed memory.** Neither changed its 25,000 faults or its time. Its profile is
  flat. Batched searches, and taking keys in the order of their rows, cut the thread for addresses from 1.40 to 1.08 CPU s at 3x.

## Not built: fewer bytes

An address takes about 110 bytes: 24 of codes, 16 of hashes, 17 of index, 18 of stamps and 35 of text with its offsets. No one
item is large. Offsets of 32 bits would save 4%, and limit a store to 4 GiB of text. A real saving needs addresses as numbers and
one copy of each id, which changes every reader of the columns. So a replica still misses its targets for memory.
