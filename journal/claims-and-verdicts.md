# Claims, verdicts and provenance

## The problem

Reports arrive in any order, twice, or not at all, and the answer must not depend on which. Every rule of the form "when
this report comes, update that record" has an order in which it is wrong: "gone from A" after "running on B" deletes a
live VM.

## What we read, and took

- **Reconciliation loops** (Tim Hockin, "Kubernetes: what is reconciliation"; James Bowes, "Level Triggering and
  Reconciliation in Kubernetes"; we read excerpts). Act on the present state, never on the event that changed it, so a
  lost event costs time only. We took this twice. The store tells a gateway each connection's *standing*, not what has
  happened to it, so a gateway can move to another replica and miss nothing. And the planner looks at the ledger afresh
  each time, so a new leader needs no handover. We left out the other half: a reconciler drives the world towards its
  record, and here the record is what is wrong.
- **Provenance** (the opening of the W3C PROV primer): provenance names the things, processes and people involved in
  producing a datum. For us those are a row, a report and a source. Each row holds one 4-byte reference to its report.
- Fencing tokens are in [fencing-and-leases.md](fencing-and-leases.md).

## Choices

These were reasoned out, not built both ways.

**Every report is a difference.** A full report that replaces a source's rows would need a second code path, to work out
what vanished. Instead the first report is a difference from nothing, and an agent that does not recognise the store's
digest asks for the store's rows and works the difference out itself. That also makes `rows_resent` 0 after an agent's
restart.

The next four questions are answered as they were up to 0.3.0. [flights.md](flights.md) says what replaced those answers.

**When is a migrated VM no longer moving?** "The latest departure decides" fails: A's "migrated" can be logged after B's
"deleted", and the VM would move for ever. Versions of different agents cannot be compared, but rounds can. A departure
surely came before a migration only if it was logged before a call that the migration's source answered while it still
had the VM. A VM is moving if that holds for all its other departures. Otherwise a roll call decides.

**What does a retirement say of a migration?** Nothing: a departure does not name its destination. Twice we patched the
rule that a retired host's row ends any migration that may have brought the VM there, and it was still wrong. These two
histories give the same reports. In both, B reports the VM, A reports that it migrated, B falls silent and is retired.

1. It went from A to B, and was lost with B.
2. It went from A to B and back, B fell silent before it could say so, and it is now on its way from A to C.

| Option | Wrong `absent` | Left to the operator |
| --- | --- | --- |
| The row ends any migration that it may have followed (0.2.0) | In 2 of 500 `losses` seeds, and 8 of 8 written histories | Nothing |
| The row never ends one (not built) | None | Every VM in history that ever migrated to that host, even if it has been `live` there for hours |
| The row ends one if the host saw the VM come, and still had it at a roll call after the departure was logged | None in those | A VM that moved about a second before the host fell silent, or while its agent was away |

We chose the last. The roll call rules out history 2. "Saw it come" rules out a second copy that was there all along: the row
must be in a difference, not a baseline, and logged after the departure, unless the two hosts were seen as a migration's pair.
It is worked out from the rows when they are judged, not noted at the retirement, so that a replica which loads an older
snapshot agrees with one that replays the log. For that, trimming keeps the superseded rows that follow a kept migration.
A VM last seen `migrating-out` on the retired host is `moving` too. A port with no VM follows the same rule, so `abandon` now
takes one.

No rule can see a departure that the retired host never reported.

**Whose end is it?** Any departure that was not known to precede a migration used to end it, so that "migrated, then deleted"
reads `absent`. But it may be the end of something else. Each kind of history that we suspected gave a wrong `absent`
once written out. Rows say when they came as well as when they left, which decides these. They now stay `moving`:

| What ended | How the reports show it | Harmless twin, now a queue item |
| --- | --- | --- |
| A second copy, with no roll call between the migration and its deletion | A roll call had found both, and neither was `migrating` | The destination had it first, unmarked, across a roll call, and it was deleted within a second of the move |
| A stopped copy, at any time | The same, and the one that left was not stopped | A running VM moved onto a stopped definition, and was deleted without ever starting |
| The stay before a move that gave no cause | That host had it before the last call that the migration's source answered | It went there and back and vanished with no cause, all in one report |
| An address's former port, or a port's former VM | The row names another parent | None: the parent's verdict decides |

A first version also took the two sides of a live migration for a conflict. Three seeds left a deleted VM `moving`, two of them
through a trip there and back: an agent tells only how a VM left the last time. A deletion can now start a `moving`, so
the ledger keeps the keys that have a migration in their history, and judges those again when a row ends. An upgraded store takes up
these rules [once all its replicas have them](changing-rules.md).

In each of these pairs the reports are the same. The harmless history is an ordinary one, so the store reads `absent` and is wrong
until the VM lands. Its addresses are `reserved` meanwhile. `tests/ledger/test_moves.py` has all five.

| Reports | Harmless | On its way to C |
| --- | --- | --- |
| A and B have it. A: migrated. A roll call. B: deleted | It moved to B, which had it first, and was deleted there | B's was a copy, and running, or as stopped as A's |
| A: migrated. B has it. A roll call. B is retired | It moved to B and was lost with B | A copy first appeared on B just then |
| With no roll call between: B saw it come and go with no cause, and A saw it come and migrate | It went from A to B, and was deleted there | It went from B to A, and left A |
| B had it. B: deleted. A, not asked since: came and migrated | It went from B to A and back, and was deleted | It was deleted on B, and a new VM with its id left A |
| A: migrated. B: deleted. A, in a new session: came and migrated | A repeats the first migration | A new VM with its id left A |

The last pair is alike only if A's agent has restarted since the VM last left. An id that is reused after A has answered a call
that followed the deletion, and that leaves a host which it had not left before, was right all along.

**A repeat, or a second departure?** `losses` seed 9400343 had a VM leave one host twice, 4 s apart. In seed 9610304 it went from A
to B, back to A and away again. B was destroyed before it told of that, the store was rolled back, and A told its second migration
to a new generation. Both times the store took it for a repeat, and a VM in flight read `absent`.

| Option | Result |
| --- | --- |
| One over 120 s old is new | It left an ordinary deleted VM `moving` after a restart, and misses both seeds |
| A process that has answered a call since it told one does not repeat it in that generation | It mends the first seed only, and is not always true: in 9830687 and 9830703 one did, and a deleted VM stayed `moving`. It is kept only for reports with no versions |
| The agent marks what it has not told before (not built) | If that report is lost, the next telling has no mark. An agent cannot know what a store has kept |
| Each report has the process's version, and each departure the version that first told of it | **Chosen.** A departure is new if that is above the version of the process's last saved report, which rolls back with the log |

A restarted agent gives version 0 to what the machine remembers from before its first scan, since an earlier process may have told
it. Both fields are optional and last, so 0.2.0 skips them. A report that has lost its version at an old gateway says nothing of
what the store has heard, so the next baseline is judged without versions. So is everything under the first rules.

**An address can outlive its binding,** as when a DHCP server loses a lease. If it then moved to a silent host with no cause,
the registrar's word made it `reserved`, and a release gave it out again. The outside check found that by reading.

| Option | Why not, or why |
| --- | --- |
| Doubt the registrar once an address in use is unbound | One lost lease would close a fleet-wide subnet for as long as any host is down |
| A bulk release spares whatever left with no cause while anyone in reach is silent | Ordinary deletions would stay reserved, and the queue would go on offering to release them |
| The registrar does not speak for an address whose host still had it at a roll call after the unbinding | **Chosen.** It blocks that address alone, and needs no new state. Unbinding and leaving within one call still look like a deletion |

**Clones wait.** If a second process with a host's identity got a session at once, its first difference would erase the
other's rows. So it gets none until the first goes silent (a restart) or both answer a challenge (clones). A killed
process's connection resets at once, so a plain restart does not wait.

**Attestation is weaker than we first designed.** Counting an attested host as covered would turn the 1,200 VMs of a
powered-off rack `absent`, and an export would drop them. They stay `unknown`; only `retire` makes them absent.

**The planner chooses, the ledger checks.** Choosing host and address while applying the entry would save one commit.
But then replaying an old log under a changed placement rule would give other answers.

## Wrong guesses

- We made a backup-only attachment wait for the backup's host as well as the volume's clients, thinking of stopped VMs
  that are logged out. The independent checker flagged it on the first run: exports come before attachments, so the
  evidence decides. The worry is real only for Ceph, whose volumes now say so themselves (`exports=open-only`).
- A claim seen before its binding put its registrar in doubt. If the binding then came in a bulk merge, the pair looked
  plain, nobody looked again, and the subnet stayed blocked for good. One drill with a leader kill showed it. The model
  test now runs with every lot size.
- We thought that a read index proves an answer fresh. It proves that the *log* is current. When every disk hung for two
  minutes, read indexes went on working, no lease could be expired, and 233 reads said `live` of hosts long gone. Now
  every replica watches the leases by its own clock, and answers nothing while one is overdue.
- A gateway dropped its agents as soon as its lease ran out. On a starved machine the stores fell 6 s behind, all
  gateways did so at once, and 4,200 handshakes made the stores slower still: 110 s in one run, and never in another.
  Agents stop obeying by themselves when the lease ends, so a gateway now drops them only if the log has stopped too.

## Who could hold a thing in 0.5.0

Any hypervisor could hold a VM, any hypervisor or switch a port, and any host a volume. An attachment could be on its
volume's clients, or on any hypervisor if the storage node is silent or is read by `rbd` or `tgt`.
While an export has no user, a former client counts too, until it has answered a roll call since its own export ended.
An address could be on any host in its subnet's reach.

An attachment is `reserved` if its VM is the backup's, is on no host, and was not seen deleted.
The backup's rows lie apart from the agents', so
they cannot overwrite one. Each report names the one that it follows, so no clock orders anything.
