# The pauses between batches

## The question

[At Larkspur's size](where-the-time-goes.md), eight batches of hypervisors took 1,610 s where their watches need 1,240. Where did the rest go?
Small labs show pauses of a second or two. The full size needs 64 GiB and 32 quiet cores, so one borrowed machine answers it.

## The answer: there are hardly any

`benchmarks.recovery` now asks the store twice a second which stage each batch is in. This is one run of d4f7b54d, with seed 90101, on a virtual AMD EPYC with 32 cores.
Its last check ran out of memory beside neutron, so only the repaired databases were checked. They agreed with the estate.

| Hypervisors in the batch | Chosen, foreseen and released, s | Daemons start | First round | Roll call |
| --- | --- | --- | --- | --- |
| 1 | 7.6 | 71.3 | 85.4 | 1.5 |
| 4, 16, 64 | 1.0 each | 71.5 | 85.7 | 1.2 |
| 256 | 2.2 | 71.1 | 85.4 | 1.5 |
| 1,024, three times | 2.6, 3.5, 2.5 | 71.0 | 85.3 | 2.0 |
| 547 | 2.0 | 71.4 | 85.7 | 1.5 |

Nine batches took 1,467 s from the closing of the hosts. Of those, 1,395 are nova-compute's start and its first round of tasks, and Rollcall's own part is under 5 s a batch.

**The guess was wrong.** We had taken the difference in the earlier run for pauses of 20 to 40 s that grow with the batch. That run needlessly kept 564 hosts held, and each such finding has its batch proposed and foreseen anew.
That probably was the time, but the run kept no record of it.

## What would still shorten it

| Option | Gain | Verdict |
| --- | --- | --- |
| No largest batch: 1, 4, 16, 64, 256, 1,024 and the rest | Two batches, or 320 s | Dropped. The simulated daemons put no load on the conductor. Real ones cost it 3 to 7 CPU s each, so 1,024 already keep 48 workers busy for two minutes, and the pacing would allow no more. The gain would be the benchmark's alone |
| Foresee the next batch during this one's watch | 2 s a batch | Dropped. The forecast would be older when it counts |

## A cost that the profile showed

While a batch of 1,024 was watched, the leader's thread spent 49% of a core in `batches.advance`. It asked at every turn whether each host's daemons still ran, and every read or timer is a turn.
Only a log entry can change the answer, so it now looks once for each. This shortens no hand-back. It leaves the thread to customers' reads.
