# What a restart waits for, and what a replica holds

**Problem.** A restarted store took 3.8 s to settle, against a target of 2 s. A replica held 1.5 GiB at Larkspur's size, and at ten
times that its machine used 12.5 GiB during an export, where the rows take 6. Figures are single runs on a busy 32-core machine,
unless they say otherwise.

## The timeline

| A restart waited for | Change | Gain |
| --- | --- | --- |
| Applying the whole storm again. Replicas took their first snapshots 3, 6 and 9 s after it | They take turns of the time that a snapshot needs: 1 s at 1x, up to 3 s | The last of three begins 6 s sooner |
| Reading the snapshot's header, then its columns, then indexing them with one thread taking each fault | The counts have their own frame. Threads load and index the mapped file while Python reads the header | 2.9 s became 1.0 s at 3x |
| The log checking its files before it names the snapshot | The store loads the newest meanwhile, and drops it if the log names another | Not timed. At 1x the log is ready before the store's imports are |
| Imports: 0.25 CPU s in the supervisor, then 0.23 in the store | structlog is kept from loading rich, and nothing collects garbage during imports | About 70 and 40 ms |

The snapshot's checksum now covers only the frames' own checksums, so it is known before any thread starts. Indexing is skipped if
a frame fails its own, since damaged codes would lead it out of bounds.

**Measure with bytecode.** With `PYTHONDONTWRITEBYTECODE` and an editable install, each process compiles its source at every start.
An installed wheel does not. Run `python -m compileall src` first. Earlier figures for restarts may include that time.

The cold start's own 0.2 s of listening was left, since the election ends before the store has loaded.

With all of this, three restarts on an otherwise idle 32-core machine settled 2.1, 4.3 and 2.5 s after the start. Its host was busy
in the second. So the target is still **missed**. In the other two the store had started at 0.5 s, loaded its snapshot at 1.0 s and
caught up at 1.35 s. The rest is the agents' return and a roll call.

## Memory

- **An export doubled the rows.** The store moves its columns into huge pages once it is calm, which is just when an export or a
  snapshot forks. The child kept the old pages. The move now goes 128 MiB at a time, and not while a child lives. At 10x the
  store and its children then had at most 7.0 GiB between them, in samples every 4 s.
- The log kept 96 MiB of payloads for retries. It now keeps 16 MiB of those that every replica holds and its store has applied.
- The API trims its heap after an upload, the store lets go of its spare buffers, and rich cost each process 4 to 7 MiB.

After the store's share at 1x, the proportional sizes of a replica's processes fell from 1,084 to 1,008 MiB, and some seconds later
from 1,031 to 934. The drill adds up resident sizes, which count shared pages once for each process, and has more gateways.
Its peak did not fall: 1,501 to 1,549 MiB in those three runs. In a drill with no restart it was about 1,440, of which the store had 900.
The rest is [the rows](index-throughput.md#not-built-fewer-bytes).

## One replica that is worse than the rest

`tests/log/test_storm_faults.py` runs the log's own code on links of 100 MB/s, with stores that apply 60 MB/s. These are the
simulated seconds beyond the stores' own time, for 700 MiB.

| Case | Late by |
| --- | --- |
| All sound | 0.06 |
| One is replaced by an empty machine, or restarts, half-way | 0.13 |
| Three sites, 20 ms apart | 0.11 |
| The leader has a tenth of the bandwidth | 1.1, and it hands over |
| A follower has | 2.0, until it is known to be slow |

With stores that take no time, the links stayed as full at 40 ms as at none. So the 9.5 s that [real machines took](spreading.md)
at 20 ms is not explained by the windows. The simulation has no processors, and its snapshots are tiny.

Sending a restarted agent its rows spelled each one out in one step: 750 ms for a registrar's 193,000. They now go from columns to
blocks, in 28 ms. An ordinary host's blocks are 40% larger that way, since each table has its own.
