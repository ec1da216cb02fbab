# Checking a drill without seeing inside the store

**Problem.** The promises speak of what the store knows, and a checker sees only the estate and the answers. An answer
may lag by 10 s, and each agent's report lags on its own. Comparing an answer with the true state at one instant would
reject right answers, such as a conflict between an old report of A and a new one of B. Accepting every `unknown` would
pass a store that refuses everything.

**Choice.** Each row gets a life span on its host, and each host gets spans when it could be heard. For every answer
the checker derives two sets: the rows that the store may hold, and those that it surely holds. Safety is judged
against the first and progress against the second. The export is one more read, so late that the sets are equal, so
one set of rules (`check/rules.py`) serves both. The default drill lasts 12 s, so the 10 s lag alone would leave almost
nothing sure; `settled_s` closes that gap, since from then every healthy agent's first report is in.

This alone excuses real harm: see [harm-and-evidence](harm-and-evidence.md) for what was added.

**Size.** Rules in plain Python cost about 0.3 ms a resource (under the profiler), too slow for 2.7 million. A second,
columnar copy of the rules would be a second thing to get wrong, so none was built. Columns only sort resources by
story (the fate of the host, agreement with binding, backup and export, the parent's story), and the rules judge one of
each. Larkspur has about 12,000 stories. With a stand-in export, on a very busy 32-core machine, one run each:

| | Time | Memory |
| --- | --- | --- |
| Larkspur | 25 s, of which 11 s reading | 3.7 GiB |
| Ten times | 225 s | 31 GiB |

## Corrections to the checker and its scripts

Each was made after a run or a test disagreed with it. They were written by the checker's author and need a review.

| What disagreed | Cause | Change |
| --- | --- | --- |
| Two spoiled outputs passed: a grant out of reach, and one that was never bound | A claim outside the reach makes a subnet doubtful, and doubtful subnets owe no proof. The store's own bad grant excused itself | Only the estate's rows make a subnet doubtful. Stricter |
| `--chaos 5`: every rack-local subnet without a registrar was blocked, 2,400 alarms | A dark host was newer than the backup, and only a storage node named it. The checker used its true rack. The store cannot know that, and rightly puts it in every reach | Such a host is in every reach: an excuse for a refusal, and now also a bar to a grant. Racks may or may not complete meanwhile. Scripts other than `chaos` keep new hosts out of the dark rack, so that timings compare across seeds |
| A read of the address "ten" and a request for 0 vCPUs counted as owed | No notion of a malformed request | Judged malformed from the request itself |
| `--chaos 6` with three replicas ended waiting for an operator | The script killed all three and emptied one disk. A cold start needs three disks of three, so waiting is right | That one episode brings the replica back with an old disk instead; all other draws are unchanged. Empty disks remain in single and pair kills, and in cold starts of five. The history of a drill with no export is now judged too |
| In that run, `storage:st-r00` was open and should supposedly have been complete | One of its volumes had two attachment rows, and the checker learnt of such volumes only from the export | Found from `live/` |
| A cloned host's conflict counted as undecided | Two rows of `hosts.csv` with one name were taken for one agent | A clone's rows may read conflict, and its own row must not be live |

## What it found in the store

- **A wrong answer.** When other work stalled the disk, nothing committed for two minutes, but reads, which need no
  sync, went on. Gateways dropped their agents, yet expiring a lease took a log entry, so VMs read `live` on hosts that
  they had left over 20 s before (`--chaos 10`: 233 answers; also seeds 11, 14, 15 and 17). Making every replica's
  `fsync` hang for 22 s reproduced it at once. The store now holds reads while a lease is overdue. It is now a fault of the
  drill: see [hung-disks](hung-disks.md).
- A registrar's proof was lost for good after a leader kill in mid-storm (`--seed 2 --script leader-kill`): a healthy
  fleet-wide subnet ended blocked, with 1,064 reserved addresses unknown.
- An attachment that only the backup has, on a dark host, read `unknown` although the volume's storage node answered and
  exported it to nobody.

## Runs that proved nothing

Six chaos drills at once, beside other large drills, drove the load average to 1,600. Agents could not start threads,
requests left up to 7 s late, and in three of the six, reads took 30 s and failed the progress verdicts. No safety
verdict failed. Whether the store sheds load well under such starvation was not established.

The stalled disk also spoiled seeds 12, 13 and 16, where a killed replica lingered and its successor could not start.
Chaos seeds 10 to 29 (three and five replicas in turn) were then run with the replicas' folders in memory, and all 20
kept every promise. That tests the logic under those faults; it does not cancel the failures on the stalled disk.

## Review: reading tables as dictionaries

The reader was changed to hold each repeated text once, which adds an offset into every piece of every column, and had
no test of its own. `tests/estate/test_files.py` now compares every cell with the standard library's reading: missing,
empty and header-only files, missing columns, texts that pass for nulls (`NA`, `null`), quoted line breaks, and files of
several pieces whose dictionaries differ. All agree, one text has one number across folders, and ragged rows and bad
UTF-8 are still refused. It is as strict as before.

## Chaos at Larkspur's size

On a shared machine, with the load average at times above 400. Each run had a fresh seed, and none was repeated.

| `--chaos` | Replicas | Faults of replicas | Reads answered | Created | Verdicts |
| --- | --- | --- | --- | --- | --- |
| 9101 | 3 | A cut in mid-storm, two kills, and all three killed | 10,197 | 556 | All 20 kept |
| 9102 | 5 | Two killed in mid-storm, two more kills, two cuts, and a hung disk | 13,754 | 626 | All 20 kept |
| 9103 | 3 | All killed in mid-storm, two pairs, a gateway killed and one paused, a kill, and every disk hung for 19 s | 16,496 | 772 | All 20 kept |
| 9104 | 5 | Two kills, a pause, and every disk hung for 16 s | 16,051 | 661 | All 20 kept |

The last two ran on the native merge, and were picked because they hang every disk. The store was settled 2.5 s and 3.5 s
after the disks returned. Seeds 9201 to 9206 on the small preset kept the 20 verdicts and the 12 further checks.

## How the timings are taken

`rows_resent` is counted from the agents' messages. `replica_peak_mib` is sampled every 0.1 s, and shared pages count once per process.
`settled_s` needs the backup and every reachable agent's report saved on a majority and merged, every scope open that can be, and the list of
hosts to show every reachable agent covered at one moment. A time in `recoveries` includes a new session for each agent that the fault cost its own,
however late it noticed. A second fault before then counts towards the first.
