# Memory under churn

In an hour of churn at Larkspur's size, a replica's median memory rose by 35 to 43 MiB from the first quarter to the
last, in both the log and the store. It could have been a leak, a fragmented heap, or bounded tables that were still
filling. The log's was the second and the store's the third. There was a leak too, which that hour could not have shown.

## Telling them apart

We ran the soak on a quarter of Larkspur at three times the rates. Every 10 s each process wrote down its resident size,
`mallinfo2`, Python's allocator statistics and the length of every container. One store also recorded its entries, so
that the ledger could be replayed alone. The machine was busy with other work: sizes here are good, and times are rough.

| Process | Seen | So |
| --- | --- | --- |
| Log | Resident 49 to 70 MiB in 9 minutes, while malloc's bytes in use stayed at 14 to 16 MiB and no container trended up | Fragmentation |
| Store | Bytes in use rose with the table of reports, the created VMs and the pool of strings | Tables filling |
| Gateway | Under 1 MiB | Nothing |

Two guesses were wrong. The store hardly ever runs a full garbage collection, so we suspected cycles: but a forced
collection found none, after the replay or after closing lots of API connections. And the store's heap in use once
jumped by 40 MiB. That fits the TLS buffers of connections that the client opens in a stall, and it came down again.

Larkspur itself at four times the rates, on eight shared cores, starved the replicas until they lagged by minutes. It
said nothing about memory, and we stopped it. It had counted 15 wrong reads, whose details were lost. We blamed the
check, wrongly: see [lagging-stores.md](lagging-stores.md).

## The log's heap

Four arrays hold a number for each entry since the last snapshot, and grow a sixteenth at a time. glibc stops using
`mmap` for blocks of a size that it has once freed, so they move within the heap and leave holes. Besides, the thread
that checksums a new snapshot read 4 MiB at a time and kept 8 MiB in a heap of its own. It now reads 1 MiB.

`experiments/log-heap` gives three logs 400,000 small entries, then a storm of 150 MB:

| Way | Leader, MiB | Followers, MiB | CPU in the storm |
| --- | --- | --- | --- |
| As it was | 55 to 92 | 51 to 66 | 2.2 to 2.6 s |
| Reads of 1 MiB | 55 to 85 | 52 to 60 | 2.1 s |
| And a fixed mmap threshold of 128 KiB | 51 to 54 | 51 to 54 | 4.4 s |
| Or else `malloc_trim` every 5 s (chosen) | 55 to 66, with no trend after the first snapshot | 51 to 59 | 2.0 s |

The fixed threshold is the flattest, but every large buffer of a storm then takes fresh pages, and a rebuild waits for
those. The trim runs on the disk's thread, after it has handed over its results. The holes remain, as address space.

## The store's tables

Each row refers to the report that brought it. After a rebuild there is one report for each host. Under churn each VM
comes to have one to three of its own, so the table fills for as long as any VM has yet to change. Its only bound is the
number of rows. A report was a struct, its numbers and a place in a dict; it is now 56 bytes in two columns. Compaction
renumbers them, because their 32-bit numbers would have run out after about a year at 130 reports a second.

In the replay, from the first compaction to the eleventh, Python's small objects grew from 21.0 to 26.1 MiB before, and
from 18.8 to 21.6 MiB after. Most of what is left is the created VMs, which now share their host's name.

These still fill, and we left them:

| What | Cost | Until |
| --- | --- | --- |
| Ended rows, and forgotten ones that await compaction | Most of the rise in a run's first minutes | The first compaction |
| Created VMs | About 300 bytes each, by the sizes of their objects | 100,000, which takes the soak 5.5 hours |
| Reports | 56 bytes each | Every resource has changed once |
| Strings, which the rows of one report share and those of two do not | The pool went from 21.9 to 23.7 MiB | The same |

Merging equal strings at a compaction would shrink the pool, but would lengthen the store's longest pause.

## The leak

Rows that a verdict needs are kept past the bound on history, and reviewed after a release or when their number has
doubled. It had to double from what it was when the last review *began*, however many that review freed. So with no
release the threshold only rose. The rows of a VM that is deleted soon after a migration are needed for two minutes, and
nothing but a review looks at them again. With history cut to 30 rows, the kept rows peaked at 526, then 1,053, and went
on rising. Counting from the fewest since the last review, they stay under 56.

At the real bound this takes over 800 rows ending each second. The soak ends 470, and releases every 5 minutes.

## The result

`python -m benchmarks.soak --scale 0.25 --minutes 20 --changes 40 --provisions 10 --sample 5` ended 1.07 million rows
and gave no wrong answer in 72,000 reads. Medians by quarter, in MiB, as the range over three replicas:

| | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Log | 48 | 49 to 50 | 50 to 51 | 50 to 51 |
| Store | 288 to 300 | 314 to 320 | 298 to 306 | 294 to 303 |
| Replica | 486 to 496 | 509 to 519 | 493 to 505 | 490 to 502 |

The second quarter's bump is in malloc's heap, and came while the machine's load was several hundred.

`test_churn.py`, in `tests/ledger` and `tests/log`, walks every container of the state machines under seeded churn, so
it also watches those added later. It shows the leak above, and caught one that we planted in each.

## A full hour on 2b02d23

Larkspur's size on 8 cores, with 1.67 million rows ended and no wrong answer. Median memory by quarter, in MiB:

| Replica | First | Second | Third | Last |
| --- | --- | --- | --- | --- |
| 0 | 1,091 | 1,092 | 1,090 | 1,099 |
| 1 | 1,059 | 1,082 | 1,080 | 1,084 |
| 2 | 1,116 | 1,112 | 1,122 | 1,120 |

From the second quarter to the last that is 2 to 8 MiB, within a swing of about 50 in each quarter. Of 18,000 provisions, 18 were
`uncertain` and 22 refused. Other work loaded the machine's other cores and its disk; we did not establish whether that was why.

## Two hours on 0.4.0

The first was on 075d6c2, on a machine at a load of up to 600. It ended 1.68 million rows, and **failed: 7 of its 197,943 reads were
stale.** All came at 89 and 90 s. Just before, the replicas had been without a leader for 7 s, with no fault injected. We take
it that their shared disk stalled. The promise counts its 10 s from when the store has a quorum, so it allows those reads. The soak
allows 11 s from the change, and we left it so. 56 of 18,000 provisions were `uncertain`, all in the first five minutes.

| Median MiB of the store | First | Second | Third | Last |
| --- | --- | --- | --- | --- |
| Replica 0 | 778 | 826 | 843 | 865 |
| Replica 1 | 793 | 832 | 850 | 868 |
| Replica 2 | 792 | 832 | 850 | 874 |

That is 36 to 42 MiB from the second quarter to the last, against 2 to 8 above. It lies outside malloc's heap, and the other
processes are flat. The least of each five minutes stays at 804 to 829 MiB from minute 10 to minute 40, and then steps to 843 to 863.

The second was on 3272d2a, on six cores of its own. It ended 1.68 million rows with no election and no wrong answer. All 18,000
provisions were created, and 133 of 198,000 reads were `moving`.

| Median MiB of the store | First | Second | Third | Last |
| --- | --- | --- | --- | --- |
| Replica 0 | 866 | 812 | 850 | 862 |
| Replica 1 | 886 | 824 | 856 | 866 |
| Replica 2 | 894 | 814 | 856 | 872 |

The first quarter holds some 130 MiB of heap that is given back after ten minutes. Then the store rises by 42 to 58 MiB, most of it
in one step near minute 35, as in the first hour. The least of each five minutes shows no trend after minute 40. That fits one
table that doubles, but **we did not find which, and an hour does not rule out a leak.**
