# How can a release change a rule without changing what a stored log means?

## The problem

The log held questions, such as "reserve this address" or "seal every subnet", and each replica answered them again as it applied them.
So a changed rule changed history. Under 0.3.0's rules [a created VM read `refused`](changing-rules.md), and two releases needed
[a frozen copy](last-converter.md) of the ledger. A stale cache in one rule [set replicas apart](bugs/recast-claim-splits-replicas.md).

## What was chosen

The leader judges, and logs *rulings*. Each has *effects* (`facts/effects.py`) and a guard. `apply` records the effects, or voids them.
Requests and decisions are still logged first, so a new leader finds them waiting.

| A ruling is void if, since it was judged | This stops |
| --- | --- |
| Another entry of rulings was applied, a term began, a trust was withdrawn, a rollback was found, or the backup or its joins changed | Races between rulings, repeats, and late proposals |
| A row with its VM, port or volume came or ended | A rival claim, or the loss of a plan's kept side |
| A row with its address did, under any subnet id, unless both that subnet and the port are on other networks | A claim under `*`, or one that is filed astray |
| A subnet was first described that overlaps the address and may be on its network | An allocator that nobody asked |
| A host in its reach told of a new doubt. With a volume or a plan's step, any host | A proof that lacks a witness |
| A host that it orders about or writes off came, went, paused or began a session | An order to a dead session, or retiring a host that is back |

Only one entry of rulings is on its way at a time, and it carries all that is due. Two rulings that share a name never go into one entry, and the
leader adds up the room that it gives out in each. That mends [hole 12](holes-in-the-next-rules.md) with no arithmetic in `apply`.

**A silence voids nothing else** (hole 13). A proof is of a moment, and a host that falls silent afterwards contradicts nothing. A release carries the index at
which it was judged, so it frees nothing that left later. The guard looks only at the rows since that index, when a ruling comes. So a storm pays nothing for it.

An agent begins a create on hearing that its intent is saved. The store now says so only once the leader's leave is logged. Agents did not change.

## Options

| Option | Result |
| --- | --- |
| Void a ruling on any later entry | Exact, but nothing passes under load. Not built |
| Hold back later entries until the ruling is in | Exact, but every read would wait for that commit, and entries would apply out of order. Not built |
| Many rulings in flight, each with all that it read | The guard becomes a second copy of each rule, and a forgotten read gives a thing out twice. Not built |
| Guard by the bare address alone, as planned | Tenants reuse ranges, so they void each other. Uneven load: 1.32 entries a provision, against 1.18. In the storm: 1.37 against 1.29. One run each |
| **One entry in flight, and guards only against reports** | Chosen. A report that a guard misses is no worse than one that came a moment later, and the leave checks again |

## What it costs

`python -m benchmarks.provision_cost`, with seeds 1 to 3, alternately before and after, on a busy 32-core machine. Each run makes 1,000 VMs on 200 hypervisors,
beside a registrar. "One subnet" fills 1,000 of its 1,022 addresses. The storm adds 50 reports to each commit, and their cost is counted. No request was refused.

| For each provision | Commits in a row (worst) | Entries | Leader's CPU, ms | Follower's CPU, ms |
| --- | --- | --- | --- | --- |
| One at a time, before | 5 (5) | 5 | 4.8, 4.6, 4.4 | 2.4, 2.3, 2.2 |
| after | 8 (8) | 8 | 5.4, 5.0, 5.2 | 1.6, 1.5, 1.5 |
| 48 at once on uneven subnets, before | 5 (9) | 1.12 | 3.2, 2.8, 3.0 | 1.4, 1.3, 1.3 |
| after | 8 (16) | 1.18 | 2.9, 2.6, 2.7 | 0.6, 0.6, 0.6 |
| 48 on one subnet, before | 5 (12) | 1.16 | 3.4, 3.2, 3.1 | 1.4, 1.3, 1.3 |
| after | 8 (20) | 1.20 | 2.9, 2.7, 2.7 | 0.6, 0.5, 0.5 |
| The same in a storm, before | 5 (10) | 1.16 | 5.0, 4.7, 4.9 | 2.8, 2.6, 2.6 |
| after | 8 (26) | 1.30 | 5.4, 5.1, 5.3 | 2.6, 2.5, 2.7 |

So a provision waits for three more commits: the grant, the order after the binding, and the leave. The benchmark has no disk or network, so it does not say how long those take.
A decision takes one more commit, and the order to rebuild two. The ledger grew by 849 lines, to 16,873: each choice now has a judge, an effect and a recorder.

## What is not an effect

**Remembered proofs of absence.** If the leader logged them, a VM could read `absent`, then `unknown` because some host fell silent, and then be
proven absent again. So each replica derives them after each entry, as it does verdicts, and a snapshot saves them beside `State`. `apply` never reads them.

**Trimming** has entries of its own, several in flight, or it could not keep up with churn. Dropping a row early changes no verdict, so it needs almost no guard.

**Replicas must have the same rules,** since each derives its own verdicts. They compare a digest of the ledger's source when they link. A version number
did that only if somebody raised it.

## Rules in disguise

These were choices inside `facts` and `ledger`, and are now the leader's: the size of each slice, history's horizon and floor, when a renamed stand-in is retired,
and a plan's timers.

These stay in `apply`. Each turns what an agent said into stored facts, and the next entry may depend on it. **To change one changes what a log means,** so a release must
add a kind of entry instead. No test yet pins them, since no release has written this format.

| Where | It settles |
| --- | --- |
| `sessions` | Whether a process is a restart or a clone, when a lease has run out, and whether a refusal shows a rollback |
| `displaced` | Whether a baseline may be another machine's |
| `holds`, `waits` | Whether an arrival ends a hold, and when a wait is over |
| `joins` | Which of the backup's ids a made-up one stands for |
| `claims`, `cards`, `second_hand` | Whether an address's row is a claim, a binding or a hold |
| `changes`, `dropped` | Whether a departure was told before, and whether a row may be outdated |
| `reservations` | Whether a host's copy brings back a reservation |
| `outcomes.ask`, and the bounds on what is kept | That a VM id has one request, and which outcomes are forgotten |

## Wrong guesses

- We first named trimmed rows by their place in a list. Compaction shortens that list, at a different time on each replica. Counting within one key then held
  a hot key to one slice for each commit, and history grew. Rows are now named by a hash of their content.
- Ending one sweep before beginning the next cost two idle commits. History then grew under a churn that it had kept up with.
- An order that counts the backup's parts can be overtaken by one more part. That voids it too.
- Replacing a backup now logs the rows that a release had freed. They must fit one entry, so beyond 500,000 they read `reserved` again.
- We expected less code, since `apply` no longer checks each choice a second time. That check was short: it called the same rules.
