# The columnar ledger, and where its time went

This is the ledger in numpy alone. [native-kernel.md](native-kernel.md) replaced its index, hash and census.

## The problem

Larkspur is 3.3 million reported rows and 2.6 million in the backup. Each replica must merge them in seconds and hold
them in 1.5 GiB, and then answer single reads and take small changes in microseconds. The rules that turn claims into
states are subtle, so we wanted them written once, in plain Python.

## The design

- Rows are 4-byte codes into one pool of strings, in `array` objects. Python reads a cell without numpy's overhead, and
  numpy sees whole columns without a copy. A small change is appended to the same arrays as a storm is.
- An index entry packs 36 bits of hash over a 28-bit row number, so an index is built by `sort`, not `argsort`.
- The vectorised code judges nothing. It finds the rows that are not plainly fine, and Python judges those: about 20
  keys of 2.6 million in a calm Larkspur, plus the shared addresses and volumes.
- For a bulk answer, resources that cannot differ in their verdict form a class, and Python judges one of each. A test
  compares that with judging them all.

Polars is compared in [numpy-or-polars.md](numpy-or-polars.md).

## What the profiles showed, in order

| Finding | Change | Effect |
| --- | --- | --- |
| Polling `status` took 35% to 84% of a store: it walked every host | Summaries by rack, recomputed only for racks that changed | 6 ms to 1 ms a call at rest |
| A waiting provision or read forced a merge on every turn of the loop: 5.4 of the leader's 12.4 s | In a storm, questions wait for the next merge, 0.15 s after the last | With the next two rows, a store's CPU time fell from 5.1–5.8 s to 3.5–4.0 s (`load` script) |
| Looking each new row up in every older run cost 0.47 s | Index once a merge, not once a lot; find neighbours in the merged run | 0.19 s, sorting included |
| The backup was saved last: eight uploads at a time each queued behind the reports | 32 at a time | Saved at 2.5–4.0 s, not 6.0–6.3 s |
| `diff` looked up each changed row's project in Python, and `argsort` grouped 4.6 million keys | Columns, a packed sort, and slices on eight threads | 8.2 s to 1.7 s; export 9.0 s to 2.4 s. The earlier figures are from a busy machine |

## What did not work

**Threads for merging** ([experiments/threaded-merge](../experiments/threaded-merge)). Decompressing and hashing need
nothing from the ledger, and numpy releases the interpreter's lock, so four threads were to prepare blocks while the
main one merged. We even replaced xxHash by a hash that numpy can compute (4.1 million strings in 0.37 s, not 0.52 s).
On an idle machine, three runs each:

| | One thread | Four helpers |
| --- | --- | --- |
| Backup | 0.70–0.75 s | 0.57–0.89 s |
| Reports | 2.29–2.43 s | 2.92–3.51 s |
| Reports, CPU time of all threads | 2.29–2.43 s | 3.59–4.34 s |

It also cost about 130 MiB. Only a third of the work could move, and we suspect that the main thread, which makes thousands of
short numpy calls, loses the gain in waiting for the lock after each. We did not confirm that. The hash stayed, because
the census uses it on threads, where calls are long.

**Tuning the allocator.** Page faults are about a tenth of a merge. Huge pages cut them from 85,000 to 8,000 but raised
system time on our virtual machine, and higher `malloc` thresholds made no difference that we could tell from noise.

## What is left

One thread does the whole merge, about 2.5 s of it, spread over decompressing, hashing, copying and sorting with no part
above a fifth. To halve that takes a native module, which would make a compiler a requirement, or a ledger partitioned
by key over several processes, where a VM's trouble would have to cross partitions. We built neither.

`diff` takes 1.6 to 2.2 s however its threads are arranged. Hashing each compared column once instead of once a slice,
with a shorter switch interval, changed nothing that three alternating runs could show (the store's share: 5.4 s before,
5.3 s after, with ranges of 5.0–7.8 and 4.2–5.9), so the interval went back. About a second of it is Python: some 9,000
verdicts, and the projects.
