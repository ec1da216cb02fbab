# One last frozen converter

**Problem.** Logs up to 0.4.0 hold questions, and a replay answers them again, so only a release's own rules can open its log.
The [first converter](migration.md) froze 0.3.0's ledger, but poured its rows into the live `World`. It would have had to follow
every redesign. And it did not end the switches: seven flags had come back, to keep the logs of unreleased builds meaning what they did.

## Where the old rules live

| Option | Why not, or why |
| --- | --- |
| Ask operators to run 0.4.0 first, and stop it cleanly | A store that was killed has a tail to replay, and the old release may be gone. Not built |
| Ship the old program beside the new, as TigerBeetle does | For Python that is the same source, plus a process to drive. Not built |
| Keep converting into the live ledger | Every move of a file or field would break it |
| **A package that imports nothing live, and returns bytes** | Chosen |

`rollcall_v04` is 0.4.0's ledger, the types that it reads and its C, with the older frozen ledger inside it. It returns a snapshot of
format 4. `replica/formats/from_4.py` turns that into format 5 with no rule, so it can stay for good.

We hoped to cut it down a lot. A script removed every definition that a replay cannot reach, and that was only about 1,150 of 15,700
lines: in 0.4.0, saving a report runs nearly every rule. That is the case for taking rules out of `apply`.

The upgrade's own cold start goes to the frozen ledger too. We considered handing it to the live one, which would have needed a second
boundary in the log. As it is, the converted state has no connection, so the migration never meets one.

## One result for all replicas

Our wrong guess was that replicas agree because the conversion is deterministic. It is, but their inputs differ: each has its own snapshot.
The saved stores of all four releases did convert alike from a snapshot and from none. A log of 0.1.0
[with two meanings](bugs/upgraded-replicas-disagree.md) did not, and replicas then gave different answers for good.

| Option | Why not, or why |
| --- | --- |
| Mend that case | No converter can tell which meaning is right. And any other disagreement between old replicas would stay |
| Compare digests, and stop if they differ | Needs a canonical form of the rows, and leaves the operator with a store that does not start |
| **The leader puts its converted snapshot into the log** | Chosen. Agreement then rests on the log alone |

It goes in parts of 4 MiB. The first whole snapshot wins, so a change of leader in the middle is harmless. Followers replay too, in case
they become leader. The cost is one more copy of the snapshot through the log, while the store is down anyway.

Measured once, on a machine with a load of about 40: three replicas with 5.4 million rows, two with a snapshot of 146 MB and 1,200 later entries, and one
with all 8,000 entries. They served 11.4 s after they were started, with a change of leader on the way, and no store's memory passed 1.1 GB.

## How we know that it is whole

- **The frozen copy against the release.** 100 seeds of 0.4.0's simulator gave logs, each cut at a random entry. The frozen ledger replayed each from the
  start and from three of the release's snapshots. All 400 replays, of 23,437 entries in all, ended in the release's state and rows.
- **Every field.** A script of ours could not be trusted to reach all 336 stored fields. So a pytest plugin watched 0.4.0's own ledger tests
  and simulator, and kept each log in which a field first got a value. That gave 321, and four short scripts gave the rest. A greedy choice among them is in
  `tests/formats/0.4.0`, with the release's answers. The replay flags were forced on, as the released store writes them.
- **Real files.** Three replicas of 0.4.0 were killed while an agent had begun a create, one with a shorter log. The tests kill the new
  replicas at each stage of converting those folders.

## Links

One number used to cover every link, and rose with any change of rules, which locked out every agent. Each kind of link now has its own.
The numbers differ from one another on purpose: with equal ones, a link that named the wrong version would pass every test until the first was raised.

**Cost in availability.** This release needs new gateways and agents once. Replicas still upgrade together.
