# Spreading bulk around the leader

**Problem.** Every row crossed the leader's link four times. At ten times Larkspur the rows take 734 MB, the leader sent
2.97 GB, and with real agents 8.6 GB, because slow commits brought retries. Plain TCP between the same five machines
brings each 168 to 205 MB/s. A replica must receive the four fifths that it did not take itself, so the floor is 2.9 to
3.5 s, and 4 s or so once the disk and the store are fed as well.

**Choice.** Replicas say which payloads they hold and pull those that they lack. The leader orders digests. A payload
stays in memory until it is ordered, and is then written inside its entry. [Replicas](../docs/replicas.md) has the steps.

Figures come from `python -m benchmarks.spread`, which runs the log alone with TLS and fsync, on five separate 8-core
machines with tunnelled links unless another place is named. Each is one run. The losers are in
[experiments/spreading](../experiments/spreading).

## Who sends

| 734 MB | Seconds | The busiest sends | Small commits; reads: worst replica's p99 |
| --- | --- | --- | --- |
| The leader sends everything | 19.2 | 2,957 MB | 8,159 ms; 73 ms |
| Followers relay the log in a chain | 11.8 | 742 MB | 988 ms; 82 ms |
| **Pull from any holder** | 5.8 and 4.8 | 667 and 653 MB | 777 and 262 ms; 85 and 132 ms |
| The same, with one replica proposing everything | 6.7 to 7.0 | 877 MB | 608 ms; 104 ms |

The machines' speed varied by a factor of two within the hour, as one unchanged commit took 6.0 and 13.4 s. So only large
differences in time mean anything; the bytes do not vary so. Larkspur's 70 MB take 0.59 s there, and 0.46 to 0.61 s on three
replicas that share one such machine. The floor for the latter is about 0.25 s. What is left is the one loop, which is
busy four fifths of the time: about a third each in Python, in the kernel, and in TLS and copies.

After all five logs were killed, each had verified 734 MB and fed it to its store again in 2.2 to 2.6 s, and 70 MB in 1.0
to 1.2 s. An empty replica took 12 s to copy 734 MB from the leader, while the others' commits went from 9 to 10 ms.

The simulator shows what equal machines hide. It runs the same code on links of 100 MB/s, with 734 MB scaled down. Each
cell has the seconds, and what the busiest replica sent against the rows' size.

| Way | All propose | One proposes | One has a tenth of the bandwidth | It also proposes a fifth |
| --- | --- | --- | --- | --- |
| The leader sends everything | 29.4, 4.00 | 29.4, 4.00 | 29.4, 3.42 | 29.4, 3.42 |
| Followers relay the log in a chain | 7.9, 1.00 | 14.9, 2.00 | 73.7, 1.00 | 73.5, 1.00 |
| Only the proposer sends | 5.9, 0.80 | 29.4, 4.00 | 8.2, 0.85 | 59.0, 1.34 |
| **Pull from any holder** | 6.0, 0.81 | 8.3, 1.13 | 7.8, 0.82 | 17.5, 0.83 |
| Floor | 5.9 | 7.3 | 5.5 | 14.7 |

A chain is nearly as good while all is well, and runs at its slowest link when it is not. Sending only from the proposer
was the first plan, and is as bad as a leader whenever one replica takes most of the bulk. So the proposer names, for each
payload, one replica whose turn it is. Everyone asks first for those of its own turn and those that a second replica holds.
While the proposer's link keeps up that changes nothing, and when it does not, the others swap.

That was enough in the simulator, and not on real machines, where a lone proposer still sent 2,259 to 2,550 MB. Its loop
was the limit, so proposals came in no faster than they went out, and no backlog formed to choose from. Now a proposer that
would send over 1.2 times the bulk says so, and the others wait up to 0.6 s for the one whose turn it is.

Pulling costs a round trip that pushing would not. In return the receiver has all that is needed to take each payload
once, from a retry or from a second store, and to set the pace. Loss is found by an empty request, whose answer queues
behind the payloads, so no timer resends what is still moving.

A retry differs from its original only in the time at its start. So the digest leaves out the first 16 bytes, which
travel with it. SHA-256 costs 0.7 to 0.8 ms a MiB, at the proposer only. xxHash would be cheaper, but agents choose the
bytes, and a collision would give two replicas different entries.

With every machine capped at 1 Gbit/s and 20 ms from the others, 734 MB took 9.5 s with no election, and the busiest sent
625 MB. The floor is 4.7 s. We suspect the 8 MiB that may be uncommitted, or the stores' pace, since both count for each
round trip; neither was varied there. Idle, a read index took 22 ms at the leader and 42 to 46 at a follower, and a commit
4 or 5 ms more: one round trip, and two.

## No store of blocks

The alternative was a second durable store, with digests in the log's files. It needs pinning against snapshots, appends
and transfers, collection, a check at start, and a new argument for old and empty disks. We did not build it. Writing the
payload inside its entry leaves the files, their readers and Raft's safety argument as they were, and anything in memory
may be dropped at any time. The simulator does drop it, and withholds each kind of message.

The feared price was small entries waiting behind bulk's syncs. The leader therefore lets at most 8 MiB be uncommitted,
and orders small proposals past the payloads that wait. Writing and syncing 4 MiB takes 3.3 ms there, so the disk is a
small part of what a commit takes in a storm. The real price is that a retry which commits twice is written twice.

## The processor, not the disk

| Step | What we saw |
| --- | --- |
| Direct I/O | Appending and syncing 4 MiB took 20 ms and 17 CPU ms through the page cache, and 3.3 ms and 0.3 around it. What had looked like a slow disk was the first touch of fresh pages in a virtual machine. For 734 MB the log took 8.0 to 9.4 CPU s and 6.8 s through the cache, against 5.4 to 7.4 and 6.0 |
| A thread and a loop for payloads | **Twice as slow:** 8.8 to 14 s and 10 to 14 CPU s, against 5.5 s and 6 to 7. Python's TLS gives up the interpreter for each 16 KiB record, and two busy threads hand it back and forth. It also needed a mark before the handshake, to share one port |
| A blocking call on a thread for large local messages | A Unix socket holds about 200 KiB, so the loop fed the store no more than that in a turn. On a busy machine, small commits in a storm had a median of 66 to 319 ms before and 69 to 88 after. Threads pay when they take the interpreter once a message |
| Credit of only what a source sends in 20 ms | A wrong guess, meant to keep queues out of the way of reads. It fell to one payload at a time whenever the path had a queue of its own: 5.9 and 6.8 s against 5.8 and 4.8, and 2 to 6 MB/s beside real agents. Credit is now 2 MiB plus what the path holds, and shrinks only for a source far slower than the others |
| The store receives in place | Its rules thread took 0.42 and 0.75 CPU s to receive 732 MB, and now 0.16 and 0.28, on a busy machine. Frames arrive in memory that is used again, and entries are views of it |

## Telling a slow leader from slow links

The leader must hold a payload to order it, so its link can set everyone's pace. The first rule was to hand over once a
majority had held a payload for a second that the leader lacked. With every link cut to a tenth, that caused an election:
among equals the queue gathers at whoever is the gate. Real agents did the same to followers, whose links they
filled unevenly. Now a majority must also have pulled three times as fast.

A follower with a slow disk takes up to 256 MiB beyond what it has synced, so that its store stays current.

## The sizes and timers in force

An entry of 16 KiB or more, up to 128 MiB, goes around the leader. The other replicas fetch it from whoever has it, and the
leader orders only its SHA-256 digest. So it crosses to each replica once, even after a retry or an election. A replica that is
asked for it and sends nothing is passed over after 1.5 s, and 1 s more for each MiB asked. Each replica still
writes the whole entry, and it is acknowledged only once a majority has synced it.

Heartbeats have their own connections, so a transfer causes no election. A killed leader is noticed at once, and a silent one
after 1.5 to 2 s.
