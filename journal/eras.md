# A request belongs to one era

Its rules for chosen ids and random UUIDs have since given way to [witnesses](witnesses.md).

## Problem

A restored store cannot tell a new request from one that its lost history served, nor a restore from a power cut. It guessed by signs:
an agent's objection, an early advance, a binding that it had not ordered. That took nine fields and four flags of a job, and left eleven
known issues. In [the simulator](oracle.md), 54 of 266 seeds made a VM again and 49 granted a refused request. And 63% of repeats were not told of their running VM.

## Options

| Option | Why, or why not |
| --- | --- |
| More signs | The journal had several proofs that two stories give the same log. No sign helps then |
| A record of creates at each agent | It needs every host's answer, so a dark rack would stop new requests too |
| **Put the era in the request's id** | Chosen. It changes the messages, so those proofs no longer apply |

## Design

Each cold start begins an era, named by its entry's random nonce. Only that era grants or refuses an id that begins with its name.
The port's id is a hash of the request's id and terms, so the reports show which request made a VM. Open jobs end with their era, and keep
their reservations until the reports decide. The code is in `facts/eras.py`, `facts/requests/outcomes.py` and `rules/grants/repeats.py`.

| [Hole](holes-in-the-next-rules.md#eras) | Mended by |
| --- | --- |
| 1, 2 | After a cold start, a chosen id is neither granted nor refused until every hypervisor has answered one roll call |
| 3 | The promises say what a chosen id lacks. The simulator draws both kinds, and derived VM ids |
| 4 | `facts/suspension.py`, below |
| 5 | A request lapses when its port is nowhere, also if another's VM has its VM id. One with a half-made VM lapses once that is deleted |
| 6 | A replica says `ignored` only of an attempt that it never logged. A client replaces an id only if it made it, and every attempt was ignored |
| 7 | An answer from the reports is not saved, so the oracle lets `created` lapse once the VM is gone |

**The operator's word.** A lost history may have taken back a host that the copy has as attested or retired, or added one to a roster. Only that host synced
a position when it got a VM. So now every reachable agent syncs one first, and a cold start suspends those words until half the agents vouch with a memory from before it.
To need all would let one dead host cost a command. To drop the words at every cold start would be simpler, but a power cut would then need a person.
Retirements are not undone, which would bring back every host ever scrapped. The list of hosts is in doubt instead, and one `roster confirm` ends that.

**A new store is more trusting.** Until its first restart, a chosen id is granted on a registrar's word, and refused as any other, unless a port or binding shows it.
The strict rule would stop every program of 0.4.0 in a rebuild with a dark rack, which is the main job. The price: if an earlier *store* served that id,
no agent in reach [remembers that store](#what-agents-remember) and no binding is left, it can be refused, or made again beside a registrar.

## Results

| `restores` seeds | Before, 266 seeds | Eras alone, seeds 0 to 59 | With suspension and holds, 67 from 977733513941 |
| --- | --- | --- | --- |
| With a request that acted in a later era | 114 | 0 | 0 |
| Repeats that were not told of their running VM | 62.7% of 1,165 | 0 of 227 | 0 of 216 |
| Plain requests that were not granted | 10.4% of 1,676 | 9.7% of 382 | 10.8% of 400 |

Seeds catch each of five rules of eras within eight tries. `tests/outsider/test_requests_through_restores.py` passed on seeds 73101 to 73110, with 345 VMs.
The stories differ a little, since callers now repeat a request until its answer is final. Rivals now name a random UUID only while its VM is reported.

## Costs

- A request that is open at a mere power cut no longer goes on. It lapses, or stays `uncertain` while a hypervisor is dark.
  In CI's 24 seeds, 12 of 125 plain requests with no host silent lapsed, and 9 were refused. Together they broke the ceiling of 16%, so each now has its own.
- The replica's code did not shrink. Eras took 97 lines off it, and suspension added 136.
- A retry has a port of its own, so it cannot use the binding that a failed or lapsed request left.
- Nor does a binding show a VM's id any more. So after a loss, a random UUID under a *new* request id can be made again beside its silent host. 0.4.0 often stopped that.
- A client's first provision makes one more read, for the era. `status` would do, but it can take seconds in a rebuild.
- A host that comes back costs each agent one fsync, and one more in each later session.

## Wrong guesses

- The plan had agents sync when they first see an era. That only helps to notice a restore, and safety no longer rests on noticing.
- The plan let a client renew an id that it had sent once. But one attempt can be logged in its era and answered in the next.
- The first build waited only for the subnet's reach, took any other port for proof of another's VM, and derived VM ids that looked random. An independent tester (a model) got a
  wrong answer from each: with a VM that had changed subnets, one whose port was replaced, and a derived id that a second request named.
- Derived ids hashed the request's id together with its terms, so [other terms passed for a new request](bugs/lost-request-with-other-terms.md).
- The converter first named the era by the upgrade's `cold` entry. A store of 0.3.0 does not record which term that was.

## A request that names a stranger's VM

Once a replaced port no longer proved a VM to be another's, two of the simulator's seeds never ended: an unsaved request named a VM that no request had made.
A lost history can branch off only at a cold start, so the store now keeps where each era ended, and a VM that it saw before the end of a request's era is another's.
The first version did so for chosen ids too, and a second reader (a model) showed that a replaced store may have served those. That ends `medium` 12.
In `long` 5 the cold start comes before the VM's first report, and no message tells the two stories apart. `uncertain` is right there, so the
simulator's check of progress now lets such a request wait: after a cold start, if it names a living VM that neither the backup nor any request accounts for,
and which the store had not seen on its present host before that cold start. Chosen ids [have since been let end too](marked-vms.md#what-the-mark-does-not-show).

## What agents remember

A state with no generation passed for one that had served nothing. But it may be [a copy from before the rebuild](bugs/restored-from-observing.md), or a store that replaces another.
Each agent syncs a generation before its first report in it, so the evidence was there, and `Hello` now names the store that it was signed for.

| What the store learns | What waits for every hypervisor |
| --- | --- |
| An agent has obeyed this store in a generation that this history never signed, or `snapshot restore` was run | Chosen ids and random UUIDs. The copy's attestations and roster lapse |
| An agent has obeyed another store | Chosen ids |
| After a cold start, fewer than half of the hosts that had reported have said what they remember | Chosen ids, until half have |

Ids with an era, which the clients make, never wait. A cloud's own controller leaves no signature with agents, so a first rebuild is as before, also after a power cut.
The cost: with a rack dark, a second Rollcall store holds up chosen ids, as the first would after a restart.

These stay, since each pair of histories gives the store the same disks, hellos, reports and request. In each, host H is silent.

| What is believed | The harmless history | The other one |
| --- | --- | --- |
| A chosen id is new in a first rebuild (`test_beyond_evidence.py`) | No store came before. Promise 4 asks for `refused` | An earlier store reached only H, and made the VM there |
| A random UUID is new after a cold start to which nobody objects | A power cut, and a fresh UUID. Promise 6 asks for `created` | A restore. The lost history made that VM on H, and only H synced a later position |
| A chosen id with no VM anywhere is new (H may answer) | It was never sent | The lost history refused it, which no agent hears of. Or it made a VM that was deleted since |
| A VM with neither its first port nor `made_with` is another's (H may answer) | Somebody else defined it | A lost request made it, and its manager has replaced its port and definition |

The second could be decided if half the agents synced a position before each create. That is an fsync on 2,000 hosts for each VM, and a derived id is safe for nothing.
A list of creates at each agent would show the deleted VM, but not the refusal, and would grow for ever.
