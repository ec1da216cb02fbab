# A native kernel for the merge and the census

## The problem

The store's share of a rebuild took 4.2 to 5.9 s against PostgreSQL's 3.7 to 4.2. Merging in numpy took 2.5 s of one
thread, with no part above a fifth, and `diff` 1.6 s ([columnar-ledger.md](columnar-ledger.md)). Sorted runs also gave
each merge a high fixed cost, so questions waited up to 1.5 s for the next one.

All figures are for Larkspur. Unless marked quiet, other work loaded the machine and speeds drifted by 30%.

## Options

| Option | For | Against |
| --- | --- | --- |
| Partition by key over processes | No compiler | Trouble runs from a VM to its ports and addresses, across partitions. Every read would cross a socket. Not built |
| Numba | Python source | A compiler at run time, on the night, in every store. Not built |
| A CPython extension | The buffer protocol checks sizes | Needs Python's headers, and a build for each Python. Not built |
| Plain C through `ctypes` | No headers, one wheel for every Python | Python must get the sizes right. **Chosen** |

`make drill` must work with only Python and make. So a machine with no `cc` gets Zig's compiler from PyPI, for the build
only. That install took 33 s, and the ledger's tests pass on what it built.

The C holds no rule. It copies, hashes, links and compares, and Python still decides which rows are plain and what the
others mean. The index became a chained hash table, which C fills at a constant cost for each row. That let us delete the
separate path for small lots, and the pacing of merges. Snapshots no longer store hashes, so the hash is not a format.

## What happened, in order

| Step | Backup | Reports | `diff` |
| --- | --- | --- | --- |
| numpy ([experiments/numpy-merge](../experiments/numpy-merge)) | 0.64 s | 1.86 s | 1.63 s |
| First C, on eight threads | 0.50 | 1.44 | 0.50 |
| Never read a new page before writing it | 0.38 | 1.43 | 0.59 |
| Index on Python threads, beside the bookkeeping | 0.34 to 0.41 | 0.91 to 1.41 | 0.36 |
| Index on C threads instead | 0.26 to 0.35 | 1.03 to 1.22 | 0.40 |

**Eight threads were slower than one.** Hashing took 548 ms on eight threads and 167 ms on one. The loop read
`hash[i]` before writing it, so each new page was first mapped as the shared zero page and then replaced, and we take it
that each replacement interrupted the other threads. Writing the first column without reading brought it to 123 ms, and
the CPU time from 3.4 s to 0.3 s. The index's buckets are cleared for the same reason, though they are zeros already.

**Python threads lost again** ([experiments/threaded-merge](../experiments/threaded-merge)), although they now made only a
few long calls. With 8 MB lots, starting them cost the main thread 101 ms, and its pure Python ran slower: 155 ms for the
hosts, against 42 ms later. So a list of kernels is handed to a C thread that never asks for the interpreter's lock. On
those lots the reports then took 1.19 s and not 1.41; on 20 MB lots we could not tell the two apart.

**Huge pages lost again.** Touching 500 MB took 0.21 s in small pages and 0.66 to 1.42 s in huge ones.

**Columns became mappings.** `array` copies what it appends while holding the lock, so page faults (0.45 ms a MB) fell
on the main thread. A mapping grows untouched, and the threads that fill it take the faults.

On a quiet machine, six alternating runs each, the store's share went from 3.9 to 4.6 s down to 1.8 to 2.1 s.

## Applying ahead of merging

In a whole drill one store ran up to a second behind the others. Waiting reads or provisions made it merge on every turn,
and it read only a little of the log between turns. So we let applying run ahead, and merged in full lots when the input
paused ([experiments/apply-ahead](../experiments/apply-ahead)). The stores then kept level in the one run that we traced,
but nothing finished sooner. Four alternating runs on a quiet machine:

| | Merge when asked | Apply ahead |
| --- | --- | --- |
| The drill | 3.5, 3.8, 3.9, 7.7 s | 3.6, 3.9, 4.3, 4.4 s |
| Reads in the storm, p99 | 1.4, 1.5, 1.6, 4.4 s | 1.6, 1.7, 1.7, 1.7 s |
| The store's share (eight runs) | 1.9 to 2.3 s | 1.9 to 2.3 s |

The 7.7 s was the machine's first drill, and first drills were slow in other series too. We had expected the backlog to
build up early, and the roll call to hide behind it. But the store's thread also carries the gateways' batches to the log,
so merging slows what comes in, and it never got far ahead. We kept the simpler rule.

A read in the storm waits for all that is committed and unmerged, which is most of the storm. Not built: the leader could
replicate at full speed but announce commits only a little ahead of the slowest store. That would bound the wait without
narrowing the gateways' windows, at the price of smaller lots and of a rule for stores that hang.

## Ending rows

Overload by reports lost a lease every 30 s, because the ledger ended and forgot rows one by one
([faults-and-overload.md](faults-and-overload.md)). Most of that was judging each key again. But a row that ends for any
cause other than a migration or a change can only clear a trouble, never start one. Now only keys that are in trouble are
judged, and rows are decoded together. For 100,000 rows, in CPU seconds (ports, and addresses):

| | Before | After |
| --- | --- | --- |
| Removed | 2.9, 2.8 | 1.4, 1.0 |
| Came and went between scans | 1.6, 2.1 | 0.31, 0.25 |
| Forgotten (200,000) | 3.8, 4.3 | 1.6, 1.7 |

At five times the new capacity no lease was lost.

`retire` still judged every row again, and 198,000 took 5.2 CPU seconds. The outside check lost every lease to that on a busy
machine. Judging only keys in trouble or with a migration took 1.0 s and passed every test, but by reading it is wrong: an earlier
retired row can make a resource `moving` too. So rows that share their key with any other are still judged, and the rest take 1.1 s.

## What review found

- Counting claims by block and subnet used a table of all pairs. A valid report of 1.4 MB took 11 s and 3 GiB.
- Decompressing many frames in one call refuses bytes after a frame, which the check before the log allowed. Such a
  block would have stopped every replica. The check now refuses it.
- A mapping has slack that hides a stale address. The fuzzer uses columns that move every time they grow.

## Installing it

- Built with Zig, the library had 78 instructions on AVX registers: unlike GCC, Zig compiles for the processor that it runs on. A
  wheel built on one machine could have died of an illegal instruction on an older one. It now gets `-mcpu=baseline`.
- After a `git pull` with no new install, the old library would have been called with the new arguments. Installers do not
  keep files' times, so the library holds its source's digest, and a server refuses to start if they differ.

## What is left

A third of PostgreSQL's time would be about 1.3 s. Of the 1.9 s, about 0.8 is Python on the store's one thread, in a dozen
pieces of 20 to 100 ms: saving reports, placing hosts, counting claims, judging shared volumes. Decompressing and copying
wait 0.35 s, the first entry and the roll call 0.3 s, and `diff` takes 0.4 s. We estimate that moving the backup wholly into
the background would gain 0.1 s. The rest would mean moving rules into C, or giving up the one thread, and we chose neither.

A merge of a few rows costs 0.5 to 0.9 ms, nearly all in setting up calls. That is more than the old path for small lots,
and about a sixth of a store at 100 provisions a second. A second path would be a second copy of the logic.
