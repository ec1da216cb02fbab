# Witnesses show that a caller's id is new

The code now calls these hosts *guarantors*, since "witness" [had seven meanings](one-meaning.md).
What follows of request ids with no era held in 0.6.0. They are [no longer served](ids-need-an-era.md).

## Problem

An id with [an era](eras.md) says when it was made. A chosen request id, or a random UUID as `vm`, does not. The store took each for new unless a VM showed
otherwise, and [an independent tester (a model) got wrong answers from that](bugs/lost-history-passes-for-empty.md).
A refusal and a deleted VM show on no host, and to the store a restore may look just like a power cut.

## Options

Only the last was built. The others lost on paper.

| Option | Why it lost |
| --- | --- |
| Serve no chosen id after a restore that was noticed | No agent hears of a refusal, so a restore that loses only that is not noticed |
| Serve none after any cold start | An upgrade is one. Every program with ids of its own would stop for good |
| After any cold start, a random UUID waits for every hypervisor | Every estate names its VMs so. One restart beside Larkspur's dark rack would close provisioning |
| Half of the agents sync a position before each such request | 2,000 syncs for each VM. And a lost history can add hosts, so that two halves need not meet |
| **Keep in the state which agents a lost history must have told** | Chosen |

## Design

The rule is in `rules/grants/novelty.py`, and its facts in `facts/history/guarantors.py`.

The *witnesses* are the hosts that have lately been in service. One that falls silent leaves the set, if more than half remain. One that is attested or retired leaves if any other is connected, so [the last never does](bugs/retired-witnesses-vouch.md). One that comes back joins once a witness
has synced a later position. Until then it gets no VM whose request has a caller's id. A chosen id's refusal is told only once a witness has synced a position after it.

Take any copy of the state, and let M be its witnesses and its connected hosts. A history that goes on from it can create on a host of M, which syncs first. To create elsewhere,
or to tell a refusal, it needs a witness to sync. The first host outside M to become a witness needed one of M. So some agent of M has a position that the copy lacks.
After a cold start each host of M must therefore *vouch*: its position is of this history and from before that start, and it accepts the store. An advance does not end that wait.

| The store knows | A random UUID as `vm` | A request id with no era |
| --- | --- | --- |
| Of no cold start, or all of M have vouched | Is new | Is served once every hypervisor has answered in this era |
| That a host of M has yet to vouch | Waits for that, or every hypervisor. If it is retired, for a report of every other | Waits for that |
| Of a loss or an earlier store, or that a host of M has lost its disk | Waits for every hypervisor, once | Is never served: `uncertain`, with `request-id-unproven`. A saved outcome is still told, and so is a VM that is found |

A copy from before the rebuild has no witnesses. There [the two sets are halves of the backup's hypervisors](bugs/silent-hosts-answer-an-inquiry.md), in `facts/majority.py`.
In both cases the operator's word cannot stand in for a host that must be told, since that word is lost with the history.

An override needs no rule of its own. If it lost something of this kind, a witness objects.
An id with an era, and a derived VM id, wait for none of this.

## Costs

- **A request id with no era waits for every hypervisor, in a first rebuild too.** 0.5.0 took a registrar's word there. But an earlier store may have reached only the dark hosts.
- **After a loss such ids are never served again,** in later incidents too. A host that dies in a power cut, or loses its agent's disk in one, counts as a loss.
  In the simulator's `restores` seeds 100 to 123, 27 of 28 plain requests with chosen ids were granted before, and 9 are now. Of those with an era, 29 of 104 were not granted, and now 31 of 105.
  With the chosen ids that stay uncertain, about 38% of all plain requests are not granted there, against 23% before.
- A random UUID is refused beside a host that fell silent in a cold start, or in the seconds before. So it is beside any dark hypervisor, in a store that replaces one which agents remember.
- If every witness is silent, a host that comes back gets no VM with a caller's id, until one of them is back, or an agent under its name.
- A host that comes back costs each agent one sync. A chosen id costs one at each agent that is next called, and its refusal a call of three hosts.
- A chosen id that was granted but open at a cold start now lapses. It used to start afresh.
- An agent can end the service of chosen ids by saying after a cold start that it has no memory.

## What is left

[Every record of an id can be lost.](bugs/no-record-of-an-id-is-left.md) A restore can still pass unnoticed, but then it has lost no use of such an id.
A store that is resumed from a snapshot of its memory has no cold start, and this does nothing for it.

## Tests

tests/ledger/test_lost_history_and_vm_ids.py crosses three kinds of request id and three of VM id with 15 histories. The simulator now holds a chosen id to every answer
that any history gave it, and lets no `created` change.

Some checks required the wrong answers, and were replaced.

| Check | Required | Now |
| --- | --- | --- |
| The simulator's progress | Every chosen id ends | Unless the store was restored, replaced another, or lost a host or an agent's disk around a cold start |
| Its ceilings | Their shares had the grants of chosen ids after restores below the line | Those requests stay there, under the same ceilings, and have a figure of their own |
| The drill's checker | A random UUID is granted after any restart | Unless a host that was in service may not have vouched, and a hypervisor may be silent |
| Tests of the ledger, and some on processes | A chosen id is served after a loss, or beside a dark host | `uncertain`. Where the id was not their subject, it has an era, or the VM's is derived |
