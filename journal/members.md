# Changing the members

**Problem.** A cluster was one integer. Three replicas could not grow to the five that the manual advises, and a dead machine
could be replaced only at its own address. Until then every cold start waited for it. An independent tester (a model) measured
both: growing took an export, a new cluster and enrolling every agent again.

Raft's own change of members is not enough here, because [a disk may come back old or empty](rejoin-and-cold-start.md). Let
{1..5} become {1,2,6,7,8} while 4 and 5 are away. Give 1 and 2 old disks, which is a minority of the present voters, and wipe
3, which is nobody's concern any more. Those five now look exactly like a cluster that never changed and lost one disk in a power
cut. So no rule that reads only `data` can tell the two apart, and 0.4.0's starts the old cluster beside the new one.

## The rule

1. No number is used twice.
2. A configuration is not a log entry. It has a version, which is its leader's stamp and a count. Any replica passes a higher one
   on, and nobody votes for a candidate with a lower one.
3. Each replica saves it in `credentials/members` as well as in its log, and starts with the higher of the two.
4. Voters change through a configuration that has both sets. It needs a quorum of each, and a cold start needs all of each.
5. A leader issues the next configuration only once the last is *installed*: it bears this leader's stamp, a quorum has saved it,
   and an entry added after it is committed.
6. A replica rejoins only with the leader's configuration on its disk.

So a set of voters is left only after a majority of it has recorded that outside `data`, and its cold start needs every one of them.

## The model

`tests/log/model.py` was written before the code, and shares none with it. Steps are atomic, and any subset of replicas may take
part in one. Replicas restart with kept, old or empty disks, or lose their whole folder, within the promise of docs/replicas.md. It
is a seeded walk and not exhaustive: 3 or 5 first replicas, 3 newcomers, 200 steps. `python -m tests.log.model 30000`:

| Rule | Runs of 30,000 that lost a committed entry |
| --- | --- |
| 0.4.0's cold start, over the newest voters on each disk | 78 |
| Both sets in a cold start, but no file outside `data` | 57 |
| The file, but a cold start of the new voters alone | 33 |
| Votes do not compare configurations | 49 |
| No entry committed between two configurations | 8 |
| No new stamp before a change | 0, but a scripted story loses one |
| A rejoin without the configuration | 0, but a scripted story loses one |
| **Chosen** | **0**, over 176,590 changes and 45,493 cold starts, 6,174 of them during a change |

The first walk restarted replicas so often that it made 1.4 changes a run. In 6,000 runs it caught four of the seven weaker rules.
Giving each run its own mix of steps made that 5.9 changes, and five rules. The last two rows need a dozen steps in one order,
so the walk's zero for the chosen rule is evidence and no proof. `tests/log/test_model.py` has those stories, and the one above.

## Options

| Choice | Instead of | Why |
| --- | --- | --- |
| A configuration outside the log | Entries, as in etcd | The file outside `data` has no log to be ordered by. With entries there would be two sources to reconcile, and a configuration to carry in snapshots and to undo on truncation. Not built |
| Both sets of voters at once | One replica at a time | The cold start needs two sets during a change anyway. And three become five, or a replica moves, with no stop at four, where one empty disk blocks a cold start |
| A new stamp only before a change | At every election | A cluster that never changes writes no new file, and an election gains no sync |
| The operator signs each admission and removal | A list of addresses from the server | A stolen server could have talked agents out of the honest ones for good. Signed documents also need no version: they form a growing set, and travel as revocations do. Agents of any version pass over a kind that they do not know |
| A request only sets `wanted` | Commands for each step | A request can be repeated at any replica, and a new leader carries on from the configuration alone |

[Spares](spares.md) are a policy on top of this: a swap needs no signature and no new address.

## On the real code

`tests/log/members.py` adds changes to the log's random faults, aims kills and power cuts at their steps, cuts earlier sets of
voters off by themselves, and gives removed replicas any disk. The final code passed 200 seeds, with 422 changes of voters,
711 cold starts, 1,085 old, empty or damaged disks and 297 lost folders. A scripted run of the story above loses an entry once the
file is ignored. In 81 seeds a cold start ended short of disks and took an override, which lost nothing.

It found one bug. A heartbeat that came late made a removed replica say for 1.5 s that it served. In about 800 earlier runs three more failed, by a fault of the
harness: it missed a configuration that was installed and succeeded in one step, and so spoiled a majority of the new voters' disks.

**A wrong turn.** An override among replicas that never heard of a change leaves the old configuration with its old version, so the
newer one wins after the next power cut. Stamping it anew at every override broke 32 tests of rival histories, probably since the file then
carries terms across restored disks. Nor did it help: new voters that share no replica with the old simply start by themselves. It
takes an override by a majority that all lack the file, which is beyond the promise. We took it out again. Such replicas now
[refuse the newer configuration](bugs/power-cut-undoes-override.md).

## Gaps

`python -m benchmarks.members`, which has since become `benchmarks.gaps`: 50 provisions and 200 reads a second, two agents, three runs on 32 cores with a load average near 100.
All 4,512 provisions were created, each with its own address. Nine of 18,041 reads were `unknown`, and we did not trace them.

| Longest gap, s | Provisions | Reads |
| --- | --- | --- |
| No change | 0.06 to 0.08 | 0.02 to 0.03 |
| Three to five | 0.08 to 0.10 | 0.03 to 0.07 |
| A follower moves | 0.11 to 0.45 | 0.07 to 0.21 |
| The leader moves | 0.11 to 0.22 | 0.03 to 0.06 |

The goal is 0.5 s at 100 provisions and 2,000 reads a second. Three runs at that rate, under a load average of 130 to 160, are void:
the client got under 3,000 reads answered in all. The store was nearly empty, so the time to catch up with a large one is not measured.

## What it costs

- While both sets vote, a cold start needs all of both. That lasts a few round trips, unless the quorum is lost just then.
- Each configuration is [rehearsed](bugs/members-file-cannot-be-written.md) first, for a round trip and a sync. The gaps above were measured without that.
- Newcomers get their votes together, so one that never starts holds up every change of voters until it is removed.
- Safety now also rests on `credentials/members`. If a majority of some earlier set of voters all get their whole folders back from
  before they left it, nothing distinguishes that from a restore of the store. The agents' guards remain for that case.
- A removed replica is trusted until its certificate is revoked. It must be able to dial in, to learn that it was removed.

## Who hears of a change

Clients, gateways, and agents that use the replicas' own gateways keep the signed changes in `credentials/directory`, and
apply them to the addresses in their config files. Each hears from any replica that it can reach, even a removed one. One that
was away until all the replicas that it knew had stopped needs a new address in its config file.

If the newcomer of a `replace` never comes, the operator replaces that one, or removes both.
