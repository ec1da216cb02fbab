# Where `diff` spends its time

At Larkspur's size `diff` took 0.4 s, a fifth of the store's share of a rebuild. Of its 0.6 CPU seconds, 0.22 were in
the kernels, which run on eight threads. The rest was on one: numpy passes over 2.6 million rows of addresses, and 1,158
verdicts in Python.

**Keeping the answer up to date during the merge was not built.** It would put a look-up in the backup and a comparison,
0.13 CPU seconds, on the one path that everything waits for. And "gone" and "unknown" depend on who is reachable at
the moment of reading, so the census would remain.

## Work that was not needed

| Was | Now |
| --- | --- |
| Every row looked for others with its key | Only records, history and claims of doubtful sources do, 0.8 million of 2.6. A plain claim's verdict depends on no neighbour that has not made it a trouble |
| Every row was looked up in the backup, and compared | Not the 0.6 million bindings that a claim speaks for |
| Every row of the backup looked for a twin | Only the newest twin can be matched, so the others are among the 85,000 unmatched rows |
| 400 shared addresses were judged and compared one by one | With no trouble and every source reachable, their holders are plain claims |
| The census listed two million entries in 64-bit arrays, and `diff` then dropped nine in ten | It is a byte a row until somebody wants the entries. `queue` and `list` take only theirs |

**The first version of that last change gained little**: 0.54 CPU seconds against 0.64. A profile by line showed a
comparison of 2.6 million bytes taking 10 ms. In a forked child every new array is new pages, and on our virtual machine
a fault cost up to 15 µs. So a rule about two bytes is now evaluated once for each pair of values, in Python, and a kernel
looks the rows up in that table. With the skipped look-ups, that gave 0.41 against 0.68.

## Threads

The tables each had a thread, and we guessed that they queued behind Python's 5 ms switch interval. Shortening it did not
help. On an idle machine the child then took 0.21 to 0.29 s, in which the two large look-ups were 10 ms each, and a step
of 10 CPU milliseconds took up to 70. Every short call into numpy or the kernel hands the interpreter's lock to another
core, and each verdict makes several.

| From the fork to the answer, on an idle 32-core machine | Medians of seven, in three runs |
| --- | --- |
| One thread | 226, 251, 257 ms |
| The same without numpy's huge pages; without the garbage collector; with fewer threads for small kernels | 211, 209, 242; 227, 235, 222; 247, 267, 272 |
| **Addresses on a second thread** | 198, 211, 223 |
| That, and `hash_bytes` keeping the lock | 191, 206, 204 |

## What is left

**The aim of 0.15 s through the API is missed.** `python -m benchmarks.bulk` gave 0.32 to 0.38 s with five threads,
against 0.40 to 0.55 s before, run alternately. On another machine one thread gave 0.36 to 0.45 s. So a real replica adds
0.1 to 0.2 s to what a forked, restored snapshot takes, and we have not found where. The rest is flat: the fork 20 ms,
624 verdicts on subnets 30 ms, and no other step above 12.

## The answers

Old and new code gave the same diffs, lists and plans on three generated estates, two of them also with a seventh of the
hosts silent. That missed a difference that 189 ledgers from the fuzzer showed at once: of two backup rows for one shared
address and port, the new code displayed the newer, which depends on the order in which the backup's parts arrive. It
takes the lesser again. What still differs is which rows come first when a limit cuts a list, which was never defined.

**Still one by one:** a resource of which only history is left. After much churn there can be 100,000 of those.
