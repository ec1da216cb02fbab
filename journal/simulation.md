# The whole system in a simulator

## Problem

Each state machine had its own tests, against a scripted neighbour. Nothing ran them together under faults, and the
promises are about the whole: an `absent` rests on the log, a gateway, several agents and the ledger at once.

[oracle.md](oracle.md) has the later design, in which the checks excuse no known issue.

## Design

`tests/sim/` runs the production log (with its storage code), store, gateway and agent in one process, on one seed.

| File | Job |
| --- | --- |
| `wires.py` | Processes with their own clocks; TCP connections that stall, lag, reset and die in silence |
| `servers.py`, `agents.py` | The drivers, and two kinds of old controller |
| `truth.py`, `plane.py`, `estates.py` | What the machines really hold, and what happens on them |
| `people.py` | Clients that contend and hedge; an operator who seals, releases, attests, retires, advances and approves |
| `reader.py` | Every question put to a ledger |
| `promises.py`, `answers.py`, `recovery.py` | The checks: of the log, agents and requests; of reads; of progress |
| `owed.py`, `reserved.py` | What the store must know of, and so every excuse; which addresses it must keep back |
| `grounds.py` | When the operator may abandon a VM |
| `profiles.py`, `chaos.py`, `mass.py`, `story.py` | Sizes; kinds and faults drawn from the seed; the runner; one VM's story in one seed |

    python -m tests.sim.mass mix 20000000 1000 --processes 8    # prints each failing seed
    python -m tests.sim.mass losses 20000007 1 --story vm3      # what happened to vm3, beside how it read

Faults: loss, repeats, lateness and reordering between replicas; one-way cuts; resets; pauses; wall-clock jumps and 1%
drift; kills and power cuts that drop or tear unsynced writes; old, empty, corrupt, slow and full disks; the whole store
rolled back; probes that fail, hang or return nothing; lost events; actuators that fail or are unsure; clones; zombies;
a controller that deletes unasked or replays approvals. Connections to gateways keep their order, as TCP does, so there
reordering happens only between connections. Each seed also draws small limits, so that history is trimmed, reports need
slots, rows take the bulk path, and snapshots are taken and sent.

Besides faults, each seed draws some of these kinds. `--without KIND` leaves one out.

| Rule | Kind | What is drawn |
| --- | --- | --- |
| 1 | `uncabled`, `unlisted` | Racks whose switch lists no cables; a hypervisor that the backup lacks, mostly dark from the start |
| 2 | `moved`, `moved-switch`, `stretched` | A hypervisor, or a switch with a router's port, in another rack than the backup's, with or without a cable; a subnet that reaches further than the backup says |
| 3 | `recreated`, `overlapping`, `pools` | Callers who name a subnet's former id; `subnet add` over a range in use; pools, and a gateway that the backup, the agents or both name |
| 4 | `ids`, `vanishing`, `early`, `traces` | Migration ids on half or all of the moves; gaps with no cause; moves that begin before the order; bindings and exports of VMs deleted before it |
| 4 | `round-trip`, `copies`, `remade` | There and back in an instant; stopped copies that are deleted while the VM is in flight; a VM made again under its id |
| 4 | `narrow`, `doubled`, `evacuated` | Only in `corners`: every VM in the subnet of one rack; every VM on two hosts at the start; a VM that leaves a host just after that was cut off, and before it is destroyed |
| 4 | `twins`, `stopped`, `volumes`, `mute-witness` | Only in `corners`: a second VM with the id of one at rest or in flight, running or not, and soon deleted; more stopped VMs; a volume for every VM; a storage node or registrar that is silent for seconds |
| 5 | `unbinding`, `writing-off` | A registrar loses a binding in use; `attest`, then `plan leftovers` and `release`, twice |
| 7 | `own-ids`, `misused-ids` | VM ids that a dark host may have; a request id with other terms, and then with its first ones |

The truth keeps a *life* for each resource, which a migration does not break. The checks ask through `reader.py`, which
calls the queries that the API calls. Two facts there are not in the API: which gateways' leases ran out, and after which
call the store believes a host's scan began. They read a ledger of their own, which follows the committed log. The first
design read whichever replica was ahead, and so merged that replica's rows after every entry, which the product never does.

| When | Check |
| --- | --- |
| An entry is applied anywhere | It equals every other replica's entry at that index, ever |
| The log reaches a new state | Nothing that has lived without a break reads absent or reserved. A complete scope shows all of it live. Each host's rows are exactly one whole scan, no older than the last, and begun after the grant and the call that the store credits it with. A restart is no clone. No read goes back to a row after showing a later one, and such a row is never live |
| Now and then | Lists agree with reads; `diff` still counts what was proven absent; `plan leftovers` offers nothing that is in use |
| A replica reaches that index | The same verdicts and scopes (a sample: 3% in `tiny` and `short`, 20% otherwise; always after a restore) |
| A read or write is answered | It is not behind any earlier answer. One request has one answer. `created` is true; `refused` was not created, and never is |
| An agent reports or acts | Generation synced; no older generation or term; lease not expired in the log; no restored controller; approval exact, fresh and unused |
| A VM is created | Its id, address and volume are not in use, on any subnet of its network; the host has room; the address is in the pools, is no gateway, and is bound first; a reserved address was released |
| Faults have stopped | Within 40 s every request is answered, every verdict is exactly the truth, and a new VM is created. In 30% of `medium` and `long` seeds a host is then lost: it must be missed within 10 s, block only what it could hold, and be back within 10 s |

Any exception fails the seed. `tiny` and `short` audit only live VMs and addresses and one scope at each state; the others audit
everything.

| Profile | Faults | Agents | Replicas |
| --- | --- | --- | --- |
| tiny | 3 in 0.4 s, each at most 0.3 s | 6 | 3 |
| short | 5 in 1.2 s, each at most 0.8 s; they overlap the first storm | 6 | 3; 5 in a tenth |
| medium | 12 in 6 s, each at most 5 s | 6 or 7 | 3; 5 in a third |
| long | 30 in 30 s, each at most 12 s | 6, 8 or 10 | 3 or 5 |
| losses | 4 in 8 s; 60 changes, cold moves of 5 s or so; up to two hypervisors destroyed and retired | 7 or 8 | 3 |
| close, formerly lobby | 8 in 6 s; 40 changes | 7 or 8 | 3 |
| corners | 3 in 6 s, nearly all on hosts; 16 changes to two VMs, mostly with no ids; up to two hypervisors destroyed | 7 or 8 | 3 |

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
| losses; long | 1,500 from 10,070,000; 400 from 10,080,000 | 98dee0a | 1; fixed by the fourth rule. In 10080348 a deleted VM stayed `moving`. It left a host and came back between two of that host's reports, which said nothing of it. Agents now tell of round trips |

Earlier rounds, on code with the faults below, are not counted.
The longer profiles found far more for their CPU than the short ones, and deserve more of it.

## What it found

All are fixed, and have tests in `test_findings.py`, `test_late_news.py` or `tests/ledger/`. Seeds drift as the code changes,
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
| Reading the limits | A deleted VM read `moving` for good. Trimming dropped its migration and its deletion, and an agent that had restarted, or had missed an acknowledgement, told the migration again | Both are kept for 120 s, and for as long as that agent is not covered |
| losses 7301123 | The same, through a gap in that fix: it spared no migration of a retired host, and the host came back | The 120 s hold for those too |
| losses 8100433 | **An address in flight read reserved.** A host told late that the address's former port had left it, and that passed for the end of the new port's migration | Only a departure of the same port ends it |
| Reading the rules | **A VM in flight read absent** if a second copy was deleted just then, or its previous move gave no cause | See [claims-and-verdicts.md](claims-and-verdicts.md). The seeds never move a VM that has a copy, so the tests are written histories |
| medium 0, losses 9100104, 9100197 | Caused by that fix: the two sides of a live migration passed for a VM and its copy, and a deleted VM read `moving` for good | Rows that were `migrating` show no conflict |
| losses 9400343 | **A VM in flight read absent.** It came back to a host and left again while that host was cut off, and the second migration passed for a repeat | A process that has answered a call since it told one does not repeat it in that generation |
| losses 9610304 | The same, when the second migration was told to a new generation | A departure names the version that first told of it. The tests are in `tests/ledger/test_moves.py` and `test_late_news.py` |
| losses 9830687, 9830703 | Caused by the fix for 9400343: a process did repeat a migration within one generation, and a deleted VM read `moving` for good | Where reports have versions, only they decide |
| losses 9840479 | A deleted VM read `moving` for good. The store was rolled back to before the VM came to its last host, whose agent found that digest again after the deletion, and so left the deletion out | A digest that is neither the acknowledged one nor that of an unacknowledged report is sought from the journal's start |
| Two hash seeds | A refusal listed silent hosts in a set's order, so a seed did not replay | Sorted |

It found nothing in the gateway or the agent's guards. In the log, medium 7700110 showed that **an override could lose
acknowledged entries although every replica was running.** The fix is in
[rejoin-and-cold-start.md](rejoin-and-cold-start.md#whom-an-override-must-hear).

The random moves at first always gave a cause, and 8,000 short seeds missed the `reserved` fault. A scripted scenario
found it. Once moves with no cause were added, seeds found three more faults of that family within minutes.

## Where the promises end

`owed.py` excuses a wrong answer on these grounds only. [second-reading.md](second-reading.md) has a verdict on each, and narrows several.

| Ground | What is excused |
| --- | --- |
| An address that its registrar does not show, on a host that was never heard | That address, if its binding was lost before the store saw it in use and the backup lacks it, or if it went with a deleted copy while the other copy had never been reported |
| A host that is missing from evidence which is otherwise whole | A clone, which passes for a restart until both machines answer. A moved host that no cable leads to, if a subnet opens while its old rack's switch is silent too. The rack scope of such a host, or of a storage node that nothing lists. An unlisted hypervisor that a rack's cables also omit is not drawn |
| The operator's false word | What a host holds that was retired and comes back. What was made after the copy from which every replica was restored, until the next generation |
| The operator's true word | An address that nothing names on an attested host, while the store has that host as attested |

A VM that is on no host, and has left neither a cause nor a trace, may read `absent`: that is the fourth rule, and it is true.
It is owed again once the store has shown it on its new host. The same holds for a flight with no id, if a twin was seen to start
on another host and to be deleted, and every other departure has an arrival too. Neither holds while the store has an export of the
VM's single-attach volume to its destination. [evidence.md](../docs/evidence.md#4-a-host-keeps-reporting-what-left-it) tells users of both.
One fault is not drawn: a machine never loses the events of a VM whose creation it has yet to report.

Progress is as strict. The simulated operator confirms a roster only if the backup is missing or a hypervisor has no cable,
and the queue asks for it. They abandon a VM only if it no longer exists, and one of these holds:

- it migrated, and a machine lost one of its events, was destroyed before it had told of them, or was cloned;
- it migrated without ids, and one of its stays ended with no cause, or it moved stopped and never ran, or the backup puts it on a
  host that was retired before it had reported;
- the bound on history dropped all its rows while a host that it had migrated from was silent, or it had over 32 stays;
- a binding or export still points at it, and it was not seen to be deleted. That includes an export which a latecomer uses;
- only a count or a retirement says that it is gone, or the backup has it elsewhere than any report, and its single-attach volume is
  exported to a host where it has not been since.

A cold start with nobody left up and too few disks needs the override, and the operator gives it only then.

`diff` need not count a proof of absence after a rollback or a clone, nor for a VM whose volume is exported: that may be a new
trace, and `unknown` is the safe side.

## What it found in the seven rules

All were fixed on the day the rules were written.

| Seed of `mix` | Fault |
| --- | --- |
| 143 | **A VM on an unlisted, dark host read absent.** Its rack's switch listed no cables, and no hypervisor had reported from there, so the list passed for whole |
| 191 | **A VM in flight read absent.** A provision on its multi-attach volume passed for the explanation of every export |
| 1189 | **A live address read reserved** as soon as one copy of its VM was deleted, with no roll call |
| 3287, 20001507 | Caused by that fix: its subnet read `complete` until the roll call |
| 2189 | **A VM in flight read absent.** Trimming dropped its departure before its storage node had ever reported |
| 30, 46, 88, 92, 1273 | An `unknown` VM went back to a host that an earlier read had shown it to have left |
| 133 | An arrival with the migration's id did not end the flight if that stay later ended with no cause |
| 20001472 | A deleted VM read `moving` for good. A restarted agent's repeats were known only by the last passage told, and that one had no serial number |
| 20002157 | The same, when a host that was retired in mid-migration came back and told of it: one flight counted twice |

Then 20,020 seeds from 21,000,000 ran on a952d0e, and 50 failed.

| Seeds | Fault |
| --- | --- |
| 21004951 and 5 more | **A VM in flight read absent.** Caused by the fix for 133: its birth passed for the arrival, and led by an id to a stay that ended with no cause. Such a chain now ends only the flights that name it |
| 21012667 | **An attachment in flight read absent.** A copy passed for the arrival while a silent host had yet to tell of a departure. With an unexplained export it now waits for every hypervisor |
| 21001889, 21002090, 21009196 | **A live address was given out** through a seal that had not waited for the first reports, or for a readmitted host |
| 21000797 and 11 more | `diff` forgot a proof of absence. Proofs were noted only when every kind of host had answered, though a read needs only the hypervisors |
| 21014430 | An address went back to an old host: a repeated departure lost its port's row before its address was matched to it |
| 21001511, 21016008 | A deleted VM stayed `moving`: a dozen moves between two roll calls used up the search for an order. It now cuts branches that cannot do better |
| 21010130 | An abandoned VM's ports stayed `unknown` for good, since trimming dropped the abandonment and kept the stays |

The rest were faults of the checks. A clone that takes a silent agent's place makes that agent's VMs seem to leave with no cause, so
the operator may abandon them, and a clone's or falsely retired host's old row may be shown again. The ledger keeps 16 to 32 stays
of a VM, so one with more may need `abandon`. A conflict on a VM extends to its ports. An address that was granted while
its host was attested stays excused if that host returns before the VM is made.

After these fixes, 4,003 fresh seeds from 22,000,000 ran on 7813d7a, on separate machines, and none failed.

A seed once took another course under another `PYTHONHASHSEED`. That was not the ledger: 100 logs gave the same state, down to the order
of every dict, under two hash seeds, and `replay.py` keeps that as a test. Snapshot files are named by their digest and sets are
written in hash order, so two snapshots of one index were one file or two, and a power cut drew other numbers.

## Fresh seeds for 0.4.0

All are of `mix`, on 14 machines of 8 cores. The course of a seed changes with the code, so a fix also has a script where one is named.

| Seeds | Code | Failed |
| --- | --- | --- |
| 6,020 from 70,000,000 | 4e0e954 | 9 |
| 6,020 from 70,100,000 | With the rule on [latecomers](flights.md#latecomers) | 13 |
| 5,500 from 70,300,000 | With the fixes for both | None |
| 20,020 from 70,400,000, of which 15,400 ran to the end of their range | 4255a5e | 4 |
| From 70,500,000, stopped after five minutes | 947e34b | 2 |
| 20,020 from 70,600,000, of which 18,590 ran to the end of their range | 0bf74fc | 3 |
| 7,205 from 70,700,000 | 84b03c5 | 1 |

| Seeds | Fault |
| --- | --- |
| 70100049 | **A live attachment read absent** straight after a `retire`. A volume's own proof did not wait for a later roll call, as the fleet's does. Scripted |
| 70410610 | **A live VM read absent.** Its binding was lost after it had arrived, and before its new host said so. A binding now stays a trace until the next roll call. Scripted |
| 70600103 | **A VM in flight read absent.** Nothing described its subnet but the registrar, which had never reported. Every switch is then awaited. Scripted |
| 70610382, and probably 70615698, which passes since | `diff` disagreed with a read. The census did not await a storage node that had reported but had answered no call. Scripted |
| 70005389 | A read went back after a round trip that one report hid. Scripted. Three more of this kind no longer failed after 6873346 |
| 70409698 and 2 more | Caused by that fix: a later answer took a shown row away. `tests/ledger/test_showable.py` now checks that the showable rows only grow |
| 70511893 | A read went back. A restarted agent repeated a departure whose row was trimmed, and it was dated by the agent's last call. It now has no date. Scripted |
| 70001077 | A deleted VM stayed `moving`, since its stays were trimmed too early. Scripted |
| 70508728 | The address of a VM in flight read `reserved`, and its subnet `complete`, while the storage node with its only trace had never answered. It now waits for that node. History also dropped such a VM if nothing said what kind of host the node is. Both are scripted |
| 70100107, 70109247 | **A VM in flight with no migration id read absent.** In one a stopped definition passed for an arrival. In the other a destroyed host had never told of a departure. Both are scripted in `test_corners.py` |
| 70700141 | A fault of the simulated operator: see below |

The rest were faults of the checks, whose first corrections were too wide.

### The refused override

In 70700141 all three replicas lost power, and replica 0 came back with an empty disk. The network was then holding messages
for seconds. So 1.7 s after the others had died, and after it had heard their successors, replica 0 got a late `Hello` from each dead
process. Both said that they had stayed up. For one heartbeat it believed in a quorum, and the override came in that moment.

The replica cannot do better, since boot nonces have no order. If it ignored a boot that it had seen replaced, a late `Hello` that came
second would shut the living process out for good. The refusal changes nothing, and the next try works. So the simulated operator tries
again, but only if replica 0 holds a dead process's word. Any other refusal still fails the seed.

### The checks, narrowed

| Check | It excused | It now excuses only |
| --- | --- | --- |
| Abandoning behind a latecomer | Any VM whose volume had a newer user anywhere | An export that may be older than the departure, to a host with no user that the store knew of before |
| An attested host | All that nothing named on it, of any kind, for good, and any later thing of that name | That one life of an address, for a request that was open while the store had the host as attested |
| A step that calls a binding a trace | Any such step, and every step for a VM in flight | One whose VM left with no cause or lost events, and whose arrival the store has yet to hear of |
| Reserved addresses after a rollback | All of them were forgotten | An ended row, if a release of that network was asked for before the copy |
| A release | Every address of the network, even a live one, and even if it was refused | Those that read `reserved` while it was under way |
| A count that comes out even | Stopped definitions too, and it left out departures with no cause | A twin that ran, and not against an export to the destination |
| A latecomer | The VM that it overtook was not owed | Nothing, if both hosts had reported when the VM left |
| A destroyed host | Abandoning any migrated VM that had ever been on it | One of which it had something untold |
| A clone | All on that host, for good | Not its VMs, while the store knows of both machines |
| Approving leftovers | The operator approved no step that would hurt | They hold back only for a VM on its way. No step may remove what was in use when it was approved |

The stricter release check at once failed about one seed of `mix` in a hundred: **a release freed an address later, although it
had read `unknown` at the time.** The wide check had hidden this in every earlier run, and seed 70109028 had shown it without being counted.

### The `corners` profile

The last faults above showed once in 7,000 seeds or less. `mix` moves its VMs so often that one flight is nearly always open, and a VM that reads
`unknown` for one reason hides every other fault. `corners` has two VMs, few moves, twins and a store that is mostly up. On the code before the
fixes (0650a9d), with the narrowed checks, a living thing read as gone in 5 of 514 seeds. Then each new rule was patched out, for up to 500 seeds from 94,000,000.

| Patched out | Seeds that failed |
| --- | --- |
| What never ran is no arrival | 3 of 99 |
| An export shows the destination | 2 of 500 |
| A retired host may have sent it | None of 500 |
| An address waits for its VM's witnesses | None of 500 |

`narrow`, `doubled` and `evacuated` were added for the last two, and did not catch either in 500 more. Only their scripts guard those rules.
The new kinds did find another fault at their fifth seed, 94000004.

### What a seed costs

The machine was busy, so these are CPU seconds for `mix` 100 to 119, under a sampling profiler.

| Change | Seconds |
| --- | --- |
| Before | 46.8 |
| The audit takes rows from the ledger, and calls `explain` for one resource at each state and for all now and then | 33.1 |

Every schedule stayed the same. An interpreter built with profile-guided optimisation gains more: 12 seeds took 24.1 s on a plain build of 3.11,
19.7 s on Debian's 3.11 and 20.6 s on conda-forge's 3.13. Larger `malloc` thresholds gained 4%, which is within the noise. What is left is flat: a quarter is
the audit, and a sixth each the comparison of replicas and applying entries.

## Seeds with the narrowed checks

These ran for four minutes each while the code was being changed: 7,589 seeds of `mix` and 18,334 of `corners`. The first three
still had the wide checks. About 3,000 more, from 91,000,000 and 92,000,000, ran on checks or rules that were being written, and 94000004 is from the search above.

| Profile | Seeds | Code | Failed |
| --- | --- | --- | --- |
| mix | 418 from 90,000,000 | 075d6c2 | 0 |
| mix | 549 from 90,010,000 | 075d6c2 | 0 |
| mix | 445 from 90,020,000 | df9d156 | 0 |
| corners | 1,256 from 90,030,000 | 20ef371 | 45: a registered subnet with no address crashed a judgement, fixed by a3c50ed. 90031248: an address in flight read `reserved`. It was not traced, and passes since the fourth rule's fixes |
| mix | 779 from 90,040,000 | f539c78 | 296: the simulator padded snapshots, which the new reader refuses. 4: the late release |
| corners | 1,076 from 90,050,000 | 0650a9d | 5: the late release |
| mix | 552 from 90,060,000 | 4a5a591 | 6: the late release |
| corners | 525 from 90,070,000 | 06dd4d2 | 0 |
| mix | 633 from 90,080,000 | 13070f4 | 0 |
| corners | 727 from 90,090,000 | a887e6a | 90090420 |
| corners | 437 from 93,000,000 | da19870 | 0 |
| mix | 405 from 90,100,000 | 5c4ea5b | 0 |
| corners | 643 from 93,010,000 | 6475e40 | 0 |
| corners | 1,492 from 90,110,000 | 29ffa0c | 90111130 |
| corners | 665 from 93,020,000 | a831ad5 | 0 |
| mix | 895 from 90,120,000 | a831ad5 | 0 |
| corners | 567 from 93,030,000 | 09c6471 | 0 |
| corners | 1,022 from 90,130,000 | 89fe231 | 90131011 |
| corners | 648 from 93,040,000 | 40bae24 | 0 |
| mix | 850 from 90,140,000 | 7c8ac22 | 0 |
| corners | 612 from 93,050,000 | a06804e | 0 |
| corners | 946 from 90,150,000 | a06804e | 0 |
| corners | 660 from 93,060,000 | fb8cf0b | 0 |
| mix | 732 from 90,160,000 | fb8cf0b | 0 |
| corners | 762 from 93,070,000 | e04c8ea | 0 |
| corners | 1,762 from 90,170,000 | e04c8ea | 0 |
| corners | 841 from 93,080,000 | 960f799 | 0 |
| mix | 1,331 from 90,180,000 | 960f799 | 90180748 |
| corners | 872 from 93,090,000 | 0bb52ca | 0 |
| corners | 2,821 from 90,190,000 | 0bb52ca | 0 |

| Seed | Fault of the product, since fixed |
| --- | --- |
| `mix` 90180748 | **A read went back.** One entry both ended a row and called another host. That call let the new row count, but did not make it showable, so a later report brought the old row back. The property test gave calls and reports different indexes, and could not see it. Both now need a later call |
| `corners` 94000004 | **An address in flight read reserved.** There was no backup or roster, and the storage node with the only trace had never connected. Such a VM now waits for the list of hosts |
| `corners` 92030137 | **A VM in flight read absent.** It left with no cause, a deleted twin passed for its arrival, and the export to its destination was not asked |
| `close` 7100072 | The late release again, for an address that the backup puts on a host which had never answered |
| `losses` 7200089 | The late release. It fails at 4a5a591, and passes from 06dd4d2 on |
| `corners` 90131011 | A registrar that had lost its events was distrusted for the generation, on the older answer of a host that had since died. The two answers' windows must now overlap |

Three were faults of the checks. Each correction excuses more, and a second reader accepted it.

| Seed of `corners` | What is now excused |
| --- | --- |
| 90090420 | An unbound address on a dark, unreported copy, after a twin has ended the original's flight. It was excused only after a deletion |
| 90111130 | No binding, in a range that the operator added as unused before anything had named its registrar. That is a false word |
| 92060237 | A VM that was never reported and whose departure was lost, if the store saw a copy deleted. The fourth rule lets that be absent |

`long` 10080348 passes on 3272d2a, which has all these fixes. Then 22,660 seeds of `mix` from 96,000,000 ran on that commit, on separate
machines, and 7 failed. Each fix has a test in `test_findings.py`, unless the table says otherwise.

| Seeds | Fault |
| --- | --- |
| 96028060, 96172020 | **A rack read complete without an unlisted, dark host.** Its one known hypervisor had no cable, which showed the list to be wanting. Retiring it took that evidence away. The ledger now keeps it, until a roster is confirmed |
| 96326017 | A release freed an address that read `unknown`. It had left in the very entry that made the last call, as in 90180748 |
| 96212051 | A port read `unknown`, and the queue named no command. Its VM had vanished and come back between two reports, so no row had ended, and a fresh search for traces missed it. The simulated operator may now abandon a living VM for such a device, on the same grounds and only if the queue offers it |
| 96008678, 96278074, 96324081 | A fault of the new check on approved leftovers. A rogue command handed a true approval to the storage node, while the store held the plan for its roll call and later refused it. Such orders now answer only to the approval guard (9b7a717) |

### An approval that goes past the store

`mix` 96008678, 96278074 and 96324081 failed on 3272d2a: an export was removed that a VM had used since before the approval. Each plan
was drafted before the VM's new host had reported it, and the store was holding it for the roll call. Then the fault `rogue_command`
handed the true approval straight to the storage node. The store itself later refused all three steps, and named the VM.

No agent can refuse such an order, because the user is on another host. Against a store with a bug, the design promises only a signed
and fresh approval that works once. So the check was wrong to blame `plan leftovers`, and now holds a slipped-in order to its approval
alone. The store's own orders are judged when they arrive, as well as when they are carried out. Otherwise a rogue order that spent the
approval would hide a wrong one, as an incident in `test_corners.py` shows.

Reading that code found a real gap: the roll call took the answer of a host that is `unsure` as proof that it uses nothing.
See [copies-and-counts.md](copies-and-counts.md).

### The last batches

| Commit | Seeds of `mix` | Failed |
| --- | --- | --- |
| 1a50a9a | 18,084 from 97,104,000 | 97123525: the check on approved leftovers again |
| d5e2e71 | 27,907 from 98,104,000 | 98136050 |
| 7c7dd7a | Some 2,500 from 99,000,000; stopped for the next fix | 99001449, 99002210 |
| b16a53c | Over 8,000 from 99,100,000; stopped for lack of time | 99108541 |

The first two ran for a fixed time on 200 machines, each with its own range, so the seeds under way at the end were dropped.

- **98136050: a flight was forgotten.** A VM's rows had been trimmed, and its stays were waiting to go too. Then a host told of a
  departure with no rows, and the next sweep dropped that with the rest. Replicas that had judged it said `moving`, and one that
  judged afresh said `absent`. Stays with a flight open are now kept (`test_a_flight_with_no_row_outlasts_history`).
- **99001449: a leftover definition passed for an arrival.** A VM moved away while its agent lost its events, and left a stopped
  definition. The store saw one stay that had run, so its deletion ended a later flight. A VM that is found stopped, with no passage
  to say how, now ends its stay with no cause (`test_what_stopped_unseen_...`). The naive model's test allows the `unknown` port that
  follows from this. If the definition is started again unseen, it is a running twin, which nothing can tell from the original.
- **99002210 failed, and we wrongly blamed the check** ([the fix](bugs/passes-for-a-deletion.md)). A running twin was seen to start and be deleted, and its
  binding went. The other copy moved with no id to a host that never answered, and the address read `reserved`. One VM that moved
  and was deleted gives the same reports. The check excuses this only while the copy is in flight or has stayed put. We left it strict.
- **99108541 failed** ([the fix](bugs/hosts-not-awaited.md)). After a cloned host was retired, several things stayed `unknown` for 40 s. It is no
  wrong answer, and it fails without the last two fixes too. `long` 10080348 passes on b16a53c.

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

`test_evidence.py` does the same for the seven rules of evidence. The last column is the first `medium` seed that failed with
the patch, in one search of 40 s for each.

| Rule | Patched out | Breaks | Seed |
| --- | --- | --- | --- |
| 1 | A rack must be accounted for | absence | 1 |
| 2 | An unplaced or lost host counts elsewhere | absence | 2 |
| 2 | A reach that only the backup states is fleet-wide | absence | none of 34 |
| 3 | One address space; gateways; pools | double; range; range | 32; 24; 0 |
| 4 | Traces; open flights; round trips | absence; absence; progress | 28; 15; 5 |
| 5 | Attested is silent | absence | 6 |
| 5 | An unbound address may have moved | absence | none of 33 |
| 6 | A host that was left must answer again; proofs are remembered | backwards | 7; 4 |
| 7 | First terms | refusal | 1 |
| 7 | A caller's VM id needs proof | double | none of 35 |

No test pins a seed, since any change to the code changes every schedule: 9840479 had come to pass with its fix reverted. Those
findings are scripts in `test_late_news.py`, and each must fail with a patch from `FIXES` or `RULES`. The round trip of `long` 10080348 is
an incident of the fourth rule.

## Corrections to the checks, for review

These were made before the seven rules, which replaced the excuses in 3, 6 and 8. None changed a limit, a timing or a seed. Those marked * make a check less strict.

1. After a rollback, replayed entries were given new commit times, which made old scans look stale (short 24 and 8 more).
   They keep their first times.
2. After a rollback, a replica that replayed from an older snapshot was audited as if it were the newest (medium 28 and
   others). Only the newest state is audited, and not those before the restored store's first entry, which no read can see.
3. \* The operator may abandon a VM that really is deleted if history has been trimmed (short 341), or if it passed through
   a machine that lost events in a restart (long 34). The same holds after the final lost host (medium 243).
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

## Not simulated

TLS and certificates, the HTTP layer, encoding on the wire, revocation, legacy daemons, and the ledger's
worker threads. In the overload scenario capacity is one slot and slow disks; the simulator has no CPU.

## Review: the log tests hold their ports

`tests/log/processes.py` now keeps each port bound, but not listening, for the whole test. That does not weaken the test.
No assertion, timeout or workload changed. Tried by hand on Linux: a connection to a held port is refused, before a listener
starts and after it closes, so a dead replica still looks dead; and a second listener still fails. The holders are closed
with the cluster.

## Ten thousand seeds after the redesign

`mix` ran 10,442 fresh seeds from 827404401799 at 0a492a1a, with 5,606 restores, in 31,426 s of CPU. Six failed, and 382 met [a known doubt](bugs/evidence-lost.md).
The goal of 20,000 clean seeds is not met, and no long run followed the fixes.

| Seeds | Failure | Now |
| --- | --- | --- |
| aborts 827404402481 | An `unknown` reading went back to an aborted migration's row, which the agent told with the deletion | The agent leaves out every state that came before a return to the one which the store holds |
| losses 827404404588 | One went back to a late row, after the VM had returned unseen | A row that has outlasted any other holds a late one back, even if that other was never shown |
| medium 827404401825 and 827404407910, long 827404410213 | A request that named a stranger's VM stayed `uncertain` after a cold start | The oracle's fault. It called the request undecidable, and still waited for its job |
| standby 827404402602 | A deleted VM stayed `moving` | [Open](bugs/round-trip-of-a-duplicate.md) |
