# Ordering the rebuild before the backup is read

**Problem.** On separate machines nothing happened for the first 1.4 s of a rebuild at Larkspur's size, and for 5.6 s at ten
times that, because the order named the backup's digest and its number of parts. The target for the whole rebuild is 2 s.

## The order

The order now goes out once the files' headers, quotes and last pieces have proved sound, some 0.1 s in. It carries the
epoch, the sample of hosts and a guess of the rows, and gives the backup a passing name, such as `being-read-1f…`. The ledger
already covers nothing while a part is missing, and already lets an incomplete backup be replaced. So a backup with such a
name simply has one part more than has come, and a late copy of that order displaces nothing.

A store that is already fenced is never ordered early: a malformed backup would then close provisioning that was open.
Nor is a backup under 8 MiB, which is read in less time than an order takes.

In [one variant](../experiments/backup-readers/README.md), agents report unfenced while the backup is read, and are fenced
once it has proved sound. It is built but not measured.

## Sending parts as they are read

At first we did not stream the parts, since the replicas' links are full of reports anyway. That was a wrong guess. The second
order, which gave the backup's id, waited behind the reports, and no part could go before it was applied. At Larkspur's size
the backup was read by 0.5 to 1.2 s and saved at 2.0 to 2.7 s, and the rebuild settled 0.2 s later.

Now the reader hands over blocks in order, and they go under the passing name. The second order gives the id and the count, and
names the reading whose parts count. Parts may come before or after it. Their numbers are those of the finished backup, so a run
that is repeated after the second order sends only what is missing. A failed offer is not reported: the client asks the store
what it lacks, and sends that. A piece with a word for null still waits for the other tables, and so do the pieces after it.

- **The random name** keeps two operators' readings apart. If the second order names another reading, or fewer parts than have
  come, the parts are dropped.
- **The first version stalled the log.** Parts are applied without waiting for the index, but the entry that makes the backup whole
  must wait, and that was now the second order, in mid-storm. Reports and reads stood behind it for 130 to 340 ms. So a streamed
  backup has one more part, which is empty, and which the leader proposes once it has indexed the others. We did not time that
  change by itself.
- **The order goes before the reader's threads start,** and a file's last piece is 3 MiB, not up to 10. On 8 busy cores the reader
  was ready for the order after 0.07 to 0.11 s, against 0.11 to 0.25 s. Arrow's three allocators did not differ measurably.
- **An upload's lanes** shared a client that remembers who answered last, so a probe could point them at a replica that was not
  serving. A probe is now one attempt at one replica, and is not remembered.

On one idle 32-core machine the backup is now saved 0.2 to 0.3 s after it is read, where that took 0.8 to 1.3 s. But reading took
2.6, 2.5 and 1.4 s there, beside 4,200 agents and the uploads, and the drills settled at 3.2, 3.1 and 2.1 s. The first was that
machine's first drill, and its host was busy in the second. So on one machine the reader is now the critical path, and the goal of
2 s is **missed**. We did not establish how much the uploads slow the reader, whose interpreter they share.

## The reader

The floor is about 1.8 CPU s for Larkspur's 249 MB. Of the 1.2 s for its addresses, parsing is 0.40, coding the columns
0.33, recognising canonical addresses 0.21, joining 0.07 and zstd 0.21. The old reader took 2.5 s, and 1.3 to 4.4 s more in
the kernel, since it held every table as columns before it encoded any. Now one thread takes a piece from its bytes to its
block. Only pieces with a word for null wait for the other tables.

Three runs each, alternately, on an 8-core virtual machine whose speed varied:

| Reader | 1x | 10x | System time at 10x | Peak at 10x, with the 2.4 GiB of mapped files |
| --- | --- | --- | --- | --- |
| Whole tables | 1.18, 1.06, 0.85 s | 7.3, 8.5, 8.9 s | 17 to 19 s | 6.5 GiB |
| Pieces of 4 MiB | 1.47, 1.28, 1.14 s | 8.5, 17.3, 13.0 s | 4 to 8 s | 3.3 GiB |
| **Pieces of 8 MiB** | 0.86, 0.74, 0.74 s | 5.0, 8.0, 5.5 s | 3 to 6 s | 3.4 GiB |

**A wrong guess:** small pieces were so slow there that we blamed waits for the interpreter's lock, and built a reader on
forked processes. On a second, quieter machine it was no faster: 0.53 to 0.64 s against 0.47 and 0.58 s for threads at 1x,
and 3.7 against 3.8 s at 10x, where both used 25 CPU s of the 8 cores. So the reader is now bound by Arrow's own work.
A parser in C that wrote blocks directly might take a third of that, and was not built: there would be two parsers again.
