# Spares

**Problem.** A cold start needs every voter. So one dead machine and a power cut stopped the store until an operator came, and so did
a lost site and one restart. An independent tester (a model) measured both, and stepped in after 33 and 37 s.

**The rule.** A swap is an ordinary [change of members](members.md) that the leader begins by itself. The policy, in
`log/core/spares.py`, only chooses the next voters. It goes straight to the configuration with both sets, so no wish waits for a spare that has died since.

## The model

The model had let no replica rejoin once it lost its vote. Spares do, so a set of voters can recur, and an old disk can name the
very voters that are in force. We added that before the code. The leader swaps any voters for any others, even ones that have just lost
their disks, so the policy's timing cannot matter. The `members` file may also hang. `python -m tests.log.model 20000 --spares`:

| Rule | Runs of 20,000 that lost a committed entry |
| --- | --- |
| 0.4.0's cold start | 31 |
| No file outside `data` | 12 |
| A cold start of the new voters alone | 15 |
| Votes do not compare configurations | 16 |
| No entry committed between two configurations | 6 |
| No new stamp; a rejoin without the configuration; the log's copy counts as saved | 0 each, but a scripted story loses one under each |
| **Chosen** | **0**, over 91,694 swaps, 21,878 sets that recurred and 35,095 cold starts |

It is a seeded walk, and no proof.

## Options

Only the chosen ones were built, so the reasons are arguments and not measurements.

| Choice | Instead of | Why |
| --- | --- | --- |
| Dead after 10 s | Minutes, to sit out a reboot | A spare has the whole log, so a swap moves no data, and a needless one costs a few syncs. Until the swap, one restart can stop the store |
| Every replica keeps the times, and only with a quorum | The leader alone, always | Elections would begin the count anew. And after a long outage, whoever rejoined last would look dead |
| The back-off is in the configuration | The leader's memory | A replica that keeps dying often takes the lead with it |
| Votes move back only from a zone whose loss would stop the store | Restoring the first voters | Every swap has a moment in which a cold start needs both sets |
| `replicas zone`, kept in the configuration | A line in server.toml | It needs no restart, and outlasts a replaced machine. The request names the configuration that it saw, so a late copy is void |
| `replace` names the one that it replaces | The command deciding between voter and spare | That replica's role can change while the request is on its way, which would leave four voters or six |

## The audit log

A configuration is no log entry, so the entry that goes with one may commit although the configuration is lost, or the reverse. So a
configuration carries a note. The leader logs it once the configuration is installed, and the next configuration drops it once that
entry is committed. The ledger passes over a repeat. That is one more configuration a change, but none while both sets vote.

## Hung credentials

The `members` file shared the log's disk thread, so a majority's hung `credentials` folders stopped the store at the next change. With
spares that needs no operator. The file now has its own thread. A replica goes on with the configuration in its log alone, but counts as having
saved it, and can rejoin, only once the file has it.

We first took that for the whole fix. A test with real processes and FIFOs still hung: the API and the front read the same folder on their
event loops. They now wait a second for it, once, and go on with what they have. Gateways write there on a thread.

## On the real code

| Run | What happened in it | Result |
| --- | --- | --- |
| `python -m tests.log.spares 0 60` | 276 changes of voters, 324 cold starts, 679 old, empty or damaged disks, 202 lost folders | No entry lost |
| `python -m tests.sim.mass members 0 60` | 35 promotions, 6 votes moved back, 34 changes by an operator, 73 snapshots restored, 124 bad disks | No breach |
| `rollcall drill --scale 0.1 --script members:reads=50,provisions=5`, seed 1 with three replicas and seed 2 with five; seed 3 at scale 0.5 | 39,302 requests | Every promise kept, by the mended checker |

The first version of the log's faults brought a lost zone back too soon: 100 seeds passed, but with only 138 changes of voters.

Both drills failed at first. In one, the drill itself wiped the disks that it had just restored. In the other, the checker said that
reads went back. It began the restored history at the kill, and so put answers in it that arrived up to 52 ms later, 2.7 s before any
restored replica started. It now begins that history at the start, and we checked the same record again.

## What it costs

- There are more sets of voters, and the operator does not choose them. The promise about `credentials/members` covers each.
- A site's loss and a restart within 10 s still need an operator.
- A voter whose log worked but whose store did not [kept its vote](bugs/spare-is-passed-over.md), until 0.6.0.

## When a vote moves

| When | The cluster, by itself |
| --- | --- |
| A voter's log has not worked for 10 s | Gives its vote to a spare of the zone with the fewest. It becomes a spare, and no cold start waits for it |
| The loss of one zone would stop the store | Moves a vote to a spare elsewhere that has worked for 30 s. That wait doubles each time the spare loses a vote again, up to 64 minutes |
| You remove a voter | Gives its vote to a spare. To have fewer voters, remove the spares too |
