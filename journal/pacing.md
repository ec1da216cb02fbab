# Pacing the stores, and telling slow from busy

**Problem.** A linearizable read waits for all that its store has been given. The log takes bulk faster than the ledger, so
reads in a rebuild waited for seconds. Windows at the senders cannot fix that: one that is small enough for reads must also
cover spreading and syncing, and it follows only the sender's own store.

## What was tried

`benchmarks.store_share` at Larkspur's size with 200 reads a second, three replicas on one 32-core machine. Other work kept it
at a load of 20 for the first two rows and 45 to 65 for the rest, so compare only within those groups. Two runs each,
interleaved. `experiments/paced-commits` has the losers.

| The leader holds back | Settled, s | Reads' median, ms | p99, ms |
| --- | --- | --- | --- |
| Nothing | 2.3, 2.5 | 528, 414 | 1,833, 2,003 |
| Commits, beyond 50 ms or 2 MiB of backlog | 3.7, 3.8 | 82, 97 | 381, 333 |
| Nothing | 3.2, 2.4 | 307, 312 | 1,098, 803 |
| Applying, beyond 50 ms or 2 MiB | 2.6, 2.5 | 101, 149 | 622, 409 |
| **Applying, beyond 100 ms or 4 MiB** | 2.1, 2.3 | 141, 131 | 503, 550 |

Holding commits is the least code, and it starved the stores. Indexing a lot takes longer than a read may wait, and rows can be
indexed only once they are committed. On 200 machines it let 10 to 25 MB/s through, with the rules thread a third idle. So
entries now commit at once, and a second mark, *released*, bounds what stores apply and what reads wait for. That halves the
reads' wait, and cost no time that these runs could show.

A smaller backlog hardly helps the reads, so the rest of their wait is elsewhere: a read also waits for its lot to be indexed,
and for the keys in it to be judged. The target, a p99 of 100 ms, is missed on that machine.

Stores have since been made to [say how far they are ready](what-a-read-waits-for.md), and how busy.

## Three mistakes

| We assumed | What happened | Now |
| --- | --- | --- |
| Bytes measure work | Reports that end rows are small and slow. `benchmarks.overload ports` had 2 elections, and a `status` of 20 s | Entries are counted too while one is overdue. No election, 2.7 s, and goodput at five times capacity is 121% of it |
| A store 1.5 s behind is slow | At ten times Larkspur all five were saturated, on machines that differ by 2x. Two lost their gateways and the leader its lead, for no gain: every store must apply everything | The faster ones wait first, for a multiple of their own busy time |
| An entry that reads await should be released at once | One warning released 40 MiB, which was 3 s of work there, and the stores drifted apart | The read gets that index and waits. Gateways' windows follow their own rate. Half a second of it was too little (reports in after 42 s, against 32), so it is 1.2 s |

For the first, stopping all releases until the overdue entry was applied did not do: the queue then came in one burst, and
`tests/log/test_pace.py` still had an election.

## How long to wait for one store

The stores of `tests/log/test_pace.py` take a fixed time for each entry. One of three is slower, in a storm of 6 s.

| It is slower by | 1.5 | 2 | 2.5 | 3 | 4 | 10 | Hung |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The others take longer by | 1.48 | 1.99 | 2.09 | 1.49 | 1.28 | 1.19 | 1.20 |
| It is called slow | No | No | Yes | Yes | Yes | Yes | Yes |

So a store that is twice as slow halves everyone's pace, and keeps its reads prompt. One that is much slower costs about a
second, once. More patience (four times the busy time, not three) held a store 2.5 times slower, and made the tenfold one cost 1.28.

## Handing over agents

A slow replica's gateways first move to another replica, which costs no session. A gateway on a tenth of the others' bandwidth
then carries about a tenth of the bytes, so that should do. It drops its agents only if its own batches still take over a second
to reach a sound replica. This has run only against a fake store, not on a capped link.

## Edge cases

A report that changes nothing, such as one of refused commands, may wait for any time.

A gateway that shares a slow replica's link sends its agents to other gateways. If all replicas are slow alike, nobody moves.
