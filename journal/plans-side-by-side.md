# Running a plan's steps side by side

After a dark rack is retired, Larkspur has some 3,600 leftover bindings. Removing them took 50 s, because each step
waited for a commit, an order, two scans and a report before the next was sent.

**What may overlap.** A general graph of dependencies would need to know what every action can affect, and a mistake
there stops a VM. The only long plans are leftovers and holding daemons, so only `unbind`, `unexport`, `hold` and `unhold`
overlap, only with their own kind, and only while no address, volume or host comes up twice. Every other step runs alone.
The agent's guards are unchanged: each step still has its own signature, and is checked against a fresh scan.

| Through the CLI, on a busy machine | Steps | Seconds |
| --- | --- | --- |
| One at a time | 3,612 | 50 |
| Hosts side by side, one step on each | 3,517 | 15.4 |
| Up to eight on a host, 64 in all | 4,105 | 4.1 |

The second was the first guess, and disappointed: only 16 hosts had any step, and one registrar had 1,422 of them.

**A failure** stops all sending, but steps under way cannot be recalled. Calling the plan failed at once would let
things change after a script had seen it end. So it stays `running`, with its problem shown, until they are in. The
steps that were carried out are then no longer the first so many, so the problem lists them.

**Old logs and old replicas.** The ledger is a function of the log, so the first release's entries must still run one at
a time. The choice is therefore a field of the entry, left out when false. A replica of that release cannot decode an
entry that has it, and stops. That is better than ignoring the field and quietly holding another state, but it must not
happen halfway through an upgrade, so the CLI asks every replica first. If one is silent it may be old, and the plan runs
in order. 57 simulated logs of the first release, with 55 snapshots taken in mid-plan, replay to the same plans, orders
and decisions after every entry.

**The simulator's plans never overlapped.** The first test only switched the field on, and its own check that two hosts
had ever been busy failed. It now plants leftovers on two registrars.

## What each removal waits for

| The step removes | Who must answer | It lapses if |
| --- | --- | --- |
| A side of a conflict | The hosts of the side that stays, for a binding those that could have its port, and for an attachment those that could have its volume | That side has gone, moved or stopped, or the conflict is over |
| A binding | Every host that could have its port | A host has the port or the address, the port has moved since the draft, or a provision under way needs it |
| An export | Its client, and for a leftover the hosts that have the volume attached | The client uses it, a VM with the volume is moving, or a provision under way needs it |

No plan drafts or sends an `unbind` while [a host could be holding the address](../docs/evidence.md#bindings-in-use).

A step waits up to a minute for a host that does not answer, and then lapses. A side that an uncertain step may yet remove cannot be kept. Steps that run side by side share a call for 5 s.
