# The whole system in a simulator

## Problem

Each state machine had its own tests, against a scripted neighbour. Nothing ran them together under faults, and the
promises are about the whole: an `absent` rests on the log, a gateway, several agents and the ledger at once.

## Design

`tests/sim/` runs the production log (with its storage code), store, gateway and agent in one process, on one seed.

| File | Job |
| --- | --- |
| `wires.py` | Processes with their own clocks; TCP connections that stall, lag, reset and die in silence |
| `servers.py`, `agents.py` | The drivers, and two kinds of old controller |
| `truth.py`, `plane.py`, `estates.py` | What the machines really hold; VMs that move (live, cold, instant, with no cause), stop, die and are born |
| `people.py` | Clients that contend and hedge; an operator who seals, releases, attests, retires, advances and approves |
| `promises.py` | The checks |
| `chaos.py`, `mass.py` | Faults drawn from the seed; the runner: `python -m tests.sim.mass PROFILE FIRST COUNT` |

Faults: loss, repeats, lateness and reordering between replicas; one-way cuts; resets; pauses; wall-clock jumps and 1%
drift; kills and power cuts that drop or tear unsynced writes; old, empty, corrupt, slow and full disks; the whole store
rolled back; probes that fail, hang or return nothing; lost events; actuators that fail or are unsure; clones; zombies;
a controller that deletes unasked or replays approvals. Connections to gateways keep their order, as TCP does, so there
reordering happens only between connections. Each seed also draws small limits, so that history is trimmed, reports need
slots, rows take the bulk path, and snapshots are taken and sent.

The truth keeps a *life* for each resource, which a migration does not break. The checks call the ledger only to ask
what it says.

| When | Check |
| --- | --- |
| An entry is applied anywhere | It equals every other replica's entry at that index, ever |
| The first replica reaches a new state | Nothing that has lived without a break reads absent or reserved. A complete scope shows all of it live. Each host's rows are exactly one whole scan, no older than the last, and begun after the grant and the call that the store credits it with. A restart is no clone |
| Another replica reaches that index | The same verdicts and scopes (a sample: 3% in `tiny` and `short`, 20% otherwise; always after a restore) |
| A read or write is answered | It is not behind any earlier answer. One request has one answer. `created` is true; `refused` was not created, and never is |
| An agent reports or acts | Generation synced; no older generation or term; lease not expired in the log; no restored controller; approval exact, fresh and unused |
| A VM is created | Its id, address and volume are not in use; the host has room; it is bound first; a reserved address was released |
| Faults have stopped | Within 40 s every request is answered, every verdict is exactly the truth, and a new VM is created. In 30% of `medium` and `long` seeds a host is then lost: it must be missed within 10 s, and be back within 10 s |

Any exception fails the seed. `tiny` and `short` audit only live VMs and addresses and one scope at each state; the others audit
everything.

| Profile | Faults | Agents | Replicas |
| --- | --- | --- | --- |
| tiny | 3 in 0.4 s, each at most 0.3 s | 6 | 3 |
| short | 5 in 1.2 s, each at most 0.8 s; they overlap the first storm | 6 | 3; 5 in a tenth |
| medium | 12 in 6 s, each at most 5 s | 6 or 7 | 3; 5 in a third |
| long | 30 in 30 s, each at most 12 s | 6, 8 or 10 | 3 or 5 |
| losses | 4 in 8 s; 60 changes, cold moves of 5 s or so; up to two hypervisors destroyed and retired | 7 or 8 | 3 |
| lobby | 8 in 6 s; 40 changes; the leader admits one report at a time, up to 1.2 s apart | 7 or 8 | 3 |

`short` is too short for a gateway's lease to expire while faults last. A profile of it is flat: about a third is the log,
and a sixth each the ledger and the audit. So it is cheap only because it is small. A fake log would have been cheaper, and
was not built: the log's restarts are where several findings came from.

## Seeds run

About 102,000 distinct seeds, over four commits. `tiny` was added late to raise the count.

| Profile | Seeds | Code | Failed | CPU seconds a seed |
| --- | --- | --- | --- | --- |
| short | 0 to 23,999 | e0b2ef8 | 2; fixed, and both replayed clean | 0.12 to 0.14 |
| short | 24,000 to 47,999 | ea6970a, with gateway edits then uncommitted | 0 | |
| long | 350 | the same | 0 | 1.6 |
| tiny | 28,211 | d7728cd | 0 | 0.10 |
| medium | 448 | d7728cd | 0 | 0.55 |
| medium | 10,000 to 11,499 | fef52ee | 0 | 0.59 |
| short | 48,000 to 71,999 | fef52ee | 1; fixed, and replayed clean | 0.13 |

After the merge went native, and with the narrower excuse for a stuck move:

| Profile | Seeds | Code | Failed |
| --- | --- | --- | --- |
| medium | 2,000 from 3,100,000 | 7781719 | 2; fixed, and both replayed clean |
| medium | 2,500 from 3,200,000 | 7814f04 | 0 |
| medium, long, short | 1,500, 300 and 4,000 from 3,300,000 | 3f8b1da | 0 |
| medium | 1,500 from 3,400,000 | 8b52602 | 0 |

With the present rules for retirements and repeats:

| Profile | Seeds | Code | Failed |
| --- | --- | --- | --- |
| medium | 1,500 from 7,100,000 | bd93501 | 0 |
| losses | 800 from 7,200,000 | 23bfecb, as the profile was written | 2; see correction 8 |
| losses | 1,227 from 7,300,000 | 49a44e4 | 1; fixed, and replayed clean |
| medium, long | 500 from 7,400,000; 432 from 7,500,000 | 49a44e4 | 0 |
| losses, long | 1,648 from 7,600,000; 368 from 7,800,000 | 9448b5c | 0 |
| medium | 1,257 from 7,700,000 | 9448b5c | 1: the override, below |
| losses | 2,000 from 9,800,000 | e82fa17 with the change of dbe6ea8 | 0 |
| medium, lobby | 843 from 9,810,000; 279 from 9,820,000 | dbe6ea8 | 0 |
| losses | 796 from 9,830,000 | c51fe36 | 2; fixed, and both replayed clean |
| losses | 734 from 9,840,000 | c51fe36 with the change of 3247ad9 | 1; fixed, and replayed clean |
| losses | 552 from 9,850,000 | 3247ad9 with the fix for 9840479 | 1; fixed by also waiting for a roll call of the reachable hosts in its reach. In 9850258 a live address read `reserved`. Deleting a second copy of its VM unbound it at the registrar. The VM then moved with no cause, and the registrar's word was taken before the new host had reported |
| short; medium; losses | 4,000; 1,200; 1,200 from 8,100,000 | 5829a97 | 1 of `losses`; fixed |
| losses; lobby; medium | 700 each from 9,900,000 | With the fix for 9850258 | None |
| losses; lobby; medium | 1,500 each from 9,950,000, 9,960,000 and 9,970,000 | 793689d | None |
| losses; medium; long | 3,000 from 9,980,000; 2,000 from 9,990,000; 600 from 10,000,000 | 5544a1b | 1; fixed. In 10000340 a deleted VM stayed `moving`. A restarted agent took over its clone's rows, and repeated a migration that only its own earlier rows showed. Repeats are now looked for under the host's whole identity |
| long; lobby; losses | 2,500 from 10,010,000; 2,000 from 10,020,000 and from 10,030,000 | 0a9d9f5 | 3; fixed. In each a migration was told late, and a deleted VM stayed `moving`. 10010901: a wrong clock had its first telling trimmed, so now its version alone shows a repeat. 10020074: a rollback lost a VM that came and went, and the digests still matched, so now a session's grant says what the store has heard. Without that, the first fix would drop news. 10011775: a restarted agent's first scan was empty, and the machine's history then passed for new. Review found that our first fix for that left the next scan's rows unreported, which no seed had shown |
| losses; lobby; long | 3,000 from 10,040,000 and from 10,050,000; 2,500 from 10,060,000 | 8835a81 | None |
| losses; long | 1,500 from 10,070,000; 400 from 10,080,000 | 98dee0a | 1; **not fixed.** In 10080348 a deleted VM stays `moving`. It left a host and came back between two of that host's reports, which by design say nothing of it. To the store that is a copy which never moved, so its deletion ends no migration. The cure would be for agents to tell of such round trips |

Earlier rounds, on code with the faults below, are not counted.
The longer profiles found far more for their CPU than the short ones, and deserve more of it.

## What it found

All are fixed, and each has a test in `test_findings.py` (the last in `test_seeds.py`). Seeds drift as the code changes,
so the tests are the few entries that matter, not the seeds.

| Found by | Fault | Fix |
| --- | --- | --- |
| long 238, short 519, 1305 | **An address was assigned twice.** Another port bound it between the registrar's scan and its bind. The outcome's report showed both, and the ledger sent `create` all the same | The address is checked again before each further order |
| medium 62, 1497 | **A live attachment read absent.** The storage node had reported a new client, whose last answer was older than the move | Clients must answer after the last export ended |
| The CloudStack scenario | **A live address read reserved** once it left a host with no cause given, and a bulk release then freed it | It waits for a roll call; a release spares what has not had one |
| short 21 | The same through the registrar, whose report of the binding was still on its way | The registrar must have answered since |
| medium 16, 19, 95 | **A subnet read complete** with such an address unconfirmed in it | A subnet waits for a roll call after an address leaves, unless it was deleted |
| short 533, 629, 4878, medium 371 | **A live VM read absent.** Trimming dropped its departure before a roll call had followed | Trimming stops at the oldest answer |
| Reading the rules | **Attesting or retiring a host proved absence at once**, though a VM may just have moved from it to a host that had not reported. A seal made that lasting. No seed hit it | Both need a further roll call |
| long 213 | **Replicas disagreed.** Trimming left an address's migration row alone, which changed the verdict only on replicas that judged it again | Its departures are kept together |
| medium 1124 | A clone was never flagged, and the rebuild never settled, if the newcomer's rival was replaced while it waited | All claimants get one challenge |
| short 2985, 4883, 7123 | A dead process's late Hello kept the rebuild from settling for 90 s | Silent newcomers do not count |
| long 189 | A restarted agent's memory of an old migration left a deleted VM `moving` for good | Repeats are recognised by VM, not by row |
| short 138 | The same when trimming dropped the deletion before the old host had reported | It is kept until that host has answered |
| medium 1074 | The same after a rollback: the agent left out what the lost history had acknowledged | Acknowledgements belong to a generation |
| short 10146, 22370 | Caused by the fix for attachments: no roll call followed a change of clients, so one stayed unconfirmed | It asks for one |
| short 70661 | **A rack read complete** with no backup or roster, before its switch and one hypervisor had connected | With no list of hosts, only a switch's cables cover a rack. The test is in `tests/ledger/test_rules.py`. The drill's checker had demanded `complete` of a rack with no cables, and no longer does |
| Reading that trace | Caused by the fix for trimming: with no roll call, nothing was ever trimmed | Trimming asks for one |
| medium 3100010, 3101146 | A deleted VM read `moving` for good. Trimming had dropped an earlier migration, its agent told that again to a new generation, and it passed for later than the deletion. The first, wide excuse for stuck moves would have hidden this | A live VM's migrations are kept for 120 s, twice as long as a running agent keeps them. Treating every migration in a baseline as old was rejected: it could call a VM absent that is between two hosts |
| Reading the rules; then losses 7200309, 7200355 | **A VM in flight read absent** when a host that it had passed through was retired. The other profiles had missed it: they seldom retire a host, and their moves are short | A retirement ends no migration: see [claims-and-verdicts.md](claims-and-verdicts.md). The tests are in `tests/ledger/test_moves.py` |
| Reading limit 4 | A deleted VM read `moving` for good. Trimming dropped its migration and its deletion, and an agent that had restarted, or had missed an acknowledgement, told the migration again | Both are kept for 120 s, and for as long as that agent is not covered |
| losses 7301123 | The same, through a gap in that fix: it spared no migration of a retired host, and the host came back | The 120 s hold for those too |
| losses 8100433 | **An address in flight read reserved.** A host told late that the address's former port had left it, and that passed for the end of the new port's migration | Only a departure of the same port ends it |
| Reading the rules | **A VM in flight read absent** if a second copy was deleted just then, or its previous move gave no cause | See [claims-and-verdicts.md](claims-and-verdicts.md). The seeds never move a VM that has a copy, so the tests are written histories |
| medium 0, losses 9100104, 9100197 | Caused by that fix: the two sides of a live migration passed for a VM and its copy, and a deleted VM read `moving` for good | Rows that were `migrating` show no conflict |
| losses 9400343 | **A VM in flight read absent.** It came back to a host and left again while that host was cut off, and the second migration passed for a repeat | A process that has answered a call since it told one does not repeat it in that generation |
| losses 9610304 | The same, when the second migration was told to a new generation | A departure names the version that first told of it. The tests are in `tests/ledger/test_moves.py`, and the seed is in `test_seeds.py` |
| losses 9830687, 9830703 | Caused by the fix for 9400343: a process did repeat a migration within one generation, and a deleted VM read `moving` for good | Where reports have versions, only they decide |
| losses 9840479 | A deleted VM read `moving` for good. The store was rolled back to before the VM came to its last host, whose agent found that digest again after the deletion, and so left the deletion out | A digest that is neither the acknowledged one nor that of an unacknowledged report is sought from the journal's start |
| Two hash seeds | A refusal listed silent hosts in a set's order, so a seed did not replay | Sorted |

It found nothing in the gateway or the agent's guards. In the log, medium 7700110 showed that **an override could lose
acknowledged entries although every replica was running.** The fix is in
[rejoin-and-cold-start.md](rejoin-and-cold-start.md#whom-an-override-must-hear).

The random moves at first always gave a cause, and 8,000 short seeds missed the `reserved` fault. A scripted scenario
found it. Once moves with no cause were added, seeds found three more faults of that family within minutes.

## Where the promises end

The simulation stays inside these, or excuses what they touch. Each is a real limit.

1. A machine that loses the event of a VM that is on no host just then, or of one that was created and moved away before
   its outcome was reported. The simulated machines never lose those. Nor is a VM checked for absence if it has both been
   on no host and had an event lost.
2. What a host holds that is cloned, or is attested or retired and comes back. A destroyed host excuses no answer, but
   is never one side of a move under way. A clone that arrives while the first is silent passes for a restart.
3. After a whole store is rolled back: what was created since the copy, and requests made before it.
4. A deleted VM can read `moving` until `rollcall abandon`, if its migration is known and its deletion is not: a machine
   lost it or was destroyed, trimming dropped it before a silent host first told of the migration, or an agent restarted
   with a gap in its journal and found the store's digest at a later point. The same if a restarted agent repeats a migration
   that trimming has dropped, which takes one over 120 s old by the store's clock.
5. A cold start with nobody left up and too few disks needs the override. The simulated operator gives it only then.

For the gap in 4 a fix was built: send every remembered departure in a baseline. It broke the agent's tests that a
saved departure is not sent again, and would have made a repeat more likely. It was taken out again.

A repeat of a migration that trimming has dropped cannot be decided. In both of these histories the store holds no row of the
VM and has the same digest for A, and A's journal says "came, migrated away", which leaves its digest as it was.

1. The VM passed through A long ago, A told of it, and it was deleted on B. Then A's agent restarted.
2. While A's agent was down, the VM was made on A and left. It is on its way to B now.

The first is `absent` and the second `moving`, so the store says `moving`. Telling them apart needs the store to remember every
migration for good, or a position in the machine's journal that outlives the agent, which no collector has. It was not built,
because only simulated machines repeat that much: libvirt's events die with the agent, and a script lists what happened since
its previous run.

While the store does hold the first telling, it takes a second from the same host, in a baseline, for a repeat, unless the process
saw it happen after its last saved report. That is wrong if the VM came back and left again
before that agent restarted, with none of it saved, and no other host knows it as migrated: it was deleted and made again under the
same id, came back with no cause given, or came back from a host that was lost before it could say so.

## Each rule, removed

`mutations.py` patches one rule out from the test side. `test_musts.py` has an incident for each, which must pass with the
rule and break the named promise without it. The last column is the first random seed that also catches it.

| Rule | Incident | Breaks | Seed |
| --- | --- | --- | --- |
| A session's baseline is scanned after its grant | A VM is born unnoticed just before a new session | freshness | 0 |
| Only a whole, successful scan shows absence | A probe fails | complete | 14 |
| A dead gateway makes its agents unreachable | The gateways die in silence | progress | 29 |
| An agent's lease never outlasts its gateway's | A paused agent wakes to a command from an expired gateway | lease | none |
| Covered only when windows overlap | B is read before a move, and A after it | absence | 7 |
| Absent needs a round after the last mention | A VM moves, and its old host cannot say why it left | absence | 38 |
| With no proof, refuse an address | A dark host holds an address that no record names | double | none |
| Bind at the registrar first, under any proof | A sealed subnet has a registrar | binding | 0 |
| Fsync the generation before scanning | An agent's disk is slow | epoch | 0 |
| Finish older commands before scanning | The old controller's create is under way when the rebuild begins | epoch | 15 |
| Changing anything live needs an approval | The controller deletes without asking | approval | 3 |
| Acknowledge after fsync | Every disk is full when the power fails | durability | none |
| Acknowledge on a majority | The leader is cut off and goes on taking writes | durability | 33 |
| Reads are linearizable | A replica that is cut off is asked | linearizable | 0 |
| A restarted replica counts only after rejoining | A and B acknowledge, A is down, B has an old or empty disk | durability | 2 |
| An uncertain reservation stays | A hypervisor creates the VM and dies before it can say so | refusal | none |
| Continuity (not marked as a must) | The whole store is restored from an old copy | continuity | 6 |

Only `medium` seeds 0 to 39 were tried, once, before the last few fixes. They caught 13 of the 17. Seed 15 broke another
promise first (refusal). Five mutations were added later, and no random seed was tried on them:

| Rule | Incident | Breaks |
| --- | --- | --- |
| A difference is refused on a wrong base | An agent is told that the store holds a report that was lost | freshness |
| Everyone who could hold it is reachable now | A VM has moved to a dark host since the backup | absence |
| A registrar's proof first waits for those in reach | A slow host uses an address that its registrar never held | absence |
| A registrar is checked against the claims | Two hosts bypass the registrar, and one is dark | absence |
| A reach is checked against the claims | Two hosts use a subnet from outside its reach, and one is dark | absence |

No fault of a machine or a network produces a wrong base, so the first incident forges a `Welcome`: the rule guards against
a bug in a gateway or an agent. The other four came from reading each **must** of the design clause by clause.

## Corrections to the checks, for review

None changed a limit, a timing or a seed. Those marked * make a check less strict.

1. After a rollback, replayed entries were given new commit times, which made old scans look stale (short 24 and 8 more).
   They keep their first times.
2. After a rollback, a replica that replayed from an older snapshot was audited as if it were the newest (medium 28 and
   others). Only the newest state is audited, and not those before the restored store's first entry, which no read can see.
3. \* The operator may abandon a VM that really is deleted if history has been trimmed (short 341), or if it passed through
   a machine that lost events in a restart (long 34). The same holds after the final lost host (medium 243). See limit 4.
   This also hides short 138, which has its own test.
4. Before their first commit: the clone test expected a second answer that had already been given; two mutations were
   expected to break another promise than the one that broke first; the reservation incident used a subnet that its dead
   host blocked; the scenario of unfinished work bypassed the backup reader, which is what drops it; and a reserved address
   shows its registrar as its host.
5. Stricter or wider: moves with no cause; observing first; retiring; the final lost host; a registrar or reach that ends up
   doubted without reason. An action now takes at least 30% of its drawn time, so that one incident does not depend on luck.
6. Stricter: a trimmed deletion no longer lets the operator abandon a VM whose migration was only repeated, unless a clock has
   jumped or 120 s have passed.
7. `test_a_vm_that_had_arrived_on_a_host_is_gone_when_that_host_is_retired` expected `absent` of reports that a VM in flight
   also gives. They are now `passed_through` in `tests/ledger/test_moves.py`, which expects `moving`; `arrived_live` adds the
   roll call that proves the arrival, and expects `absent`.
8. For the new `losses` profile only: the operator may abandon a VM that was deleted on, or with, a destroyed host; and does not
   advance the epoch for a destroyed host that had once refused the store (7200109 and 7200112, which advanced it for ever).
   The queue shows such a host as silent.

## Review: the excuse for a stuck move

Correction 3 had been narrowed to VMs whose deletion the ledger does not hold. That is strictly narrower, but was still wider
than limit 4: once anything had been trimmed, it also excused a deletion that the ledger had *never* held, as when an agent
or the ledger drops it by mistake, or it is still on its way. The checks now note each deletion that the ledger holds, and
only those count as trimmed. `medium` seeds 3,000,000 to 3,000,599 passed with that, and abandoned five VMs.

## Not simulated

TLS and certificates, the HTTP layer, encoding on the wire, revocation, `subnet add`, legacy daemons, and the ledger's
worker threads. In the overload scenario capacity is one slot and slow disks; the simulator has no CPU.

## Review: the log tests hold their ports

`tests/log/processes.py` now keeps each port bound, but not listening, for the whole test. That does not weaken the test.
No assertion, timeout or workload changed. Tried by hand on Linux: a connection to a held port is refused, before a listener
starts and after it closes, so a dead replica still looks dead; and a second listener still fails. The holders are closed
with the cluster.
