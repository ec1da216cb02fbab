# What clients saw through changes of members

An independent tester (a model) recorded clients' requests while replicas were added, removed and moved under load and faults, and checked
the record against the promises. No acknowledged decision was lost, nothing was given out twice, and nothing changed without an approval.
Six faults were found, all around changes of members. Five have been fixed since, as their files say. This record is from before that.

## The promises

From the brief, [the promises](../docs/promises.md), [the API](../docs/api.md) and [replicas](../docs/replicas.md).

| Promise | How it was checked | Result |
| --- | --- | --- |
| Nothing live is changed without an approval | Each act on a machine needs an unused step of an approved plan | Held |
| Agents refuse an older epoch | No old controller was run | Not checked |
| What was acknowledged stays, once | Each decision is in every final replica's audit log, at its index. Each VM made is listed | Held |
| Reads are linearizable | No answer has an earlier log position than one before it, and two at one position agree | Held, but for an export's pending rows |
| Without a quorum only `status` answers | No 200 or 409 from a replica that was cut off throughout | **Broken by `change-members`** |
| Nothing goes back, and the backup overwrites no report | Rows carry revisions, and each answer must match a row that a machine had | Held |
| Conflicts and silent hosts read `unknown`, and are not given out | Each reading and grant against the truth of its window | Held |
| A change shows within 10 s | 11.5 s, counted while the log advances | Held |
| A `complete` scope has each live thing once | Each export | Held |
| One request has one outcome, and `refused` makes nothing | All attempts, with a repeat at the end | Held |
| What the evidence decides needs no human | After healing, each replica's export equals the truth | Held, but for known limits |
| A change ends by itself, with the voters asked for | The answer of `wait` or `remove` | Held. **Giving up a move removes too much** |
| The members never go back, and a removal is for good | Every answer of `change-members` | Held under load. **Broken in a scripted run** |
| The store serves through a change, and a removed replica may stop once `wait` ends | Half are killed at once, and the rest run on | Held. **Broken with read-only credentials** |
| Agents, gateways and clients learn the new addresses | Their config files never change, and every host must be covered at the end | Held. **Two scripted runs break it** |
| A copy of the store can be restored | One scripted run | **The newcomers are stranded** |

## Method

The load and the checker are an earlier tester's, of the kind in [record-under-load](record-under-load.md), and are not in this repository. Real replicas, a separate gateway
and 10 or 15 agents run in a network namespace, where nftables cuts links or drops some of their packets. One rack uses only the separate gateway.
VMs are made, moved, duplicated and deleted behind the store's back. Clients read, list, export, provision, decide and apply plans. Two thirds of
the reads go to the 60 keys that changed last, and the load comes in bursts.

- **Members.** Every few seconds the CLI adds one or two replicas, removes up to three, moves a live or a dead one, starts a second move during
  the first, or gives up a newcomer. There are three to seven voters. Removed replicas restart with any disk, and clients still ask them.
- **Faults.** Replicas are killed, paused and cut off, lose a process, or come back with an old or empty disk. All lose power at once. Agents and
  the gateway are killed or paused, and racks go dark. From 81309 on, disks also fill, whole folders are made again, and a replica that was dead when removed returns.
- **Aimed** runs strike as soon as a replica logs that old and new voters must both agree. **Ballast** is about 2 MB a decision.

The checker catches 24 planted violations, five of them new, and a decision taken out of the real record of 81309. It was changed in three ways,
which nobody else has reviewed. It allows 400 `request-reused` if the id was also sent with other terms, as the API says. Its count of dark
replicas, which assumed five, gave way to marking every replica dark while all but one are paused. And its new rule for hosts at first read the wrong field of `status`.
The counts below are by the final checker.

## Runs

Each seed ran once, on the newest code at its start, at load averages of 18 to 210 on 32 cores. Requests without an answer went to a
dead or removed replica, or outlasted a timeout as short as 20 ms. They are uncertain, not wrong.

| Seed | Commit | Replicas, seconds, options | Requests | Answered | Changes | Faults | Flagged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 81301 | af6efcc | 3, 60 | 0 | | | | Did not start: the tester's firewall rule was wrong |
| 81302 | af6efcc | 3, 60, no migration ids | 9,925 | 8,647 | 10 | 35 | 62 M |
| 81303 | 6f9f30e | 5, 100, no migration ids | 14,022 | 11,672 | 14 | 54 | 145 M, 3 P |
| 81304 | 6f9287c | 3, 120 | 14,893 | 8,595 | 16 | 50 | 22 H, 2 P |
| 81305 | e0c1372 | 5, 150, no advance | 18,219 | 13,755 | 23 | 67 | None |
| 81306 | 7e1a124 | 5, 120, delayed links | 0 | | | | Did not start: the kernel has no netem |
| 81307 | 7e1a124 | 5, 120, aimed, ballast, no advance, agents keep disks | 15,731 | 9,883 | 14 | 57 | 1 P |
| 81308 | 7e1a124 | 3, 150, aimed, no advance, agents keep disks | 32,413 | 11,190 | 22 | 80 | None |
| 81309 | 077a711 | 5, 150, aimed, ballast, no advance | 17,096 | 8,533 | 16 | 77 | None |
| 81310 | 7a9196f | 3, 140 | 17,131 | 14,643 | 24 | 69 | 35 L |
| 81311 | 9d043d9 | 5, 150, ballast, no advance or power cut, agents keep disks | 11,608 | 9,501 | 20 | 81 | None |
| 81312 | b92a834 | 3, 170, aimed, no advance, agents keep disks | 25,571 | 14,828 | 21 | 101 | **1 answer without a quorum** |
| All | | | 176,609 | 111,247 | 180 | 671 | |

- **M.** Six deleted VMs that had moved with no id stayed `moving`. Four last moved while stopped or paused, which [needs `abandon`](../docs/evidence.md#4-a-host-keeps-reporting-what-left-it).
  Two had moved several times in quick succession, one of them beside an agent's old disk. They fit known issues, but were not traced further.
- **L.** One VM's arrival was [lost with an agent's disk](bugs/evidence-lost.md).
- **H.** `uncertain` for good with `history-lost`, after an advance during a cold start: [a known issue](bugs/power-cut-passes-for-a-restore.md).
- **P.** An export's `unknown` row for a pending provision, which is [deliberate](bugs/export-complete-with-unknown.md).

## Scripted runs

Each ran once on real processes, with no load.

| Story | Result |
| --- | --- |
| The leader is paused and cut off, a move begins, and `wait` asks the former leader | [It exits with 0](bugs/wait-needs-no-quorum.md) |
| Two followers have read-only credentials, and a replica is added | [The store stops](bugs/members-file-cannot-be-written.md) |
| All three have | The change fails, with crashes and elections. The store goes on |
| The newcomer of a move is given up | [The sound replica goes too](bugs/giving-up-a-move.md) |
| A disk is full during a change | [That replica never tells of the newcomer](bugs/full-disk-misses-newcomers.md) |
| All three move at once, and the old ones are killed as `wait` ends | The agent follows |
| They move back while the agent is away | [It never finds them](bugs/moved-back-unheard.md) |
| A gateway, an agent and a client are away while all three move, and the old ones run on | All three follow |
| The store is restored on new machines, from before it grew | [The newcomers are stranded](bugs/restore-forgets-members.md) |

## Not covered

An old controller, an override or a new signing key during a change; hung or damaged disks; delayed links; the Python clients under this load; real
machines; a large store, or a run of more than three minutes. The load is light: about 100 requests a second, and 820 VMs made in all.
