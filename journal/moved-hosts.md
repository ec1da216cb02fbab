# Which hosts exist, and where a dark one is

## The problem

0.3.0 believed the backup's list of hosts, and each host's rack, unless a cable contradicted them. Five small estates gave an
address out twice on real processes:

| Estate | What 0.3.0 believed |
| --- | --- |
| A silent host that nothing names, in a rack that lists no cables | That nobody else exists |
| A silent host changed racks, and neither rack lists cables | Its old rack |
| The same, and both lists leave it out | That it was scrapped |
| A silent switch with a router's port changed racks | That switches do not move |
| Only the backup describes a subnet, since stretched to a dark rack | The old reach |

Each earlier fix had added a case to `cables.py`. The first two [rules of evidence](../docs/evidence.md) replace those cases:
nothing is believed until a cable or the operator proves it. All five estates now come out right.

## Options

These differ in what they answer, so they were weighed on estates and not timed.

| Rule for a silent host with no cable | Why not, or why |
| --- | --- |
| Believe its rack (0.2.0) | Gives out an address twice although the reports contradict the record |
| It is in every reach | One dark rack closes every subnet without a registrar, against promise 6 |
| If its rack's list is whole without it, it is in every rack whose list is not (0.3.0) | Fails the second and third estates above |
| It is in every rack whose list is not whole; and if its own is whole without it, in every subnet | **Chosen.** A rack that is dark with its switch has no whole list, so it still blocks only itself |

Where the rules left room, the safe side was taken:

| Question | Choice | Why |
| --- | --- | --- |
| Does `roster confirm` with no file place a silent host? | Only one that has reported its rack | The operator's word that the list is whole can be true while the host has moved |
| A host cabled to switches of two racks, or to one that two share | It counts in both, unless a roster picks one | 0.3.0 believed the record. A move between the two gives the same reports |
| Does a lost host count in a subnet with a registrar? | For `complete`, yes. Provisioning goes on | It may hold a bound address, which would otherwise read `reserved` in a complete subnet |
| Is an empty list of cables whole? | Not if the rack has a hypervisor on record, or a subnet reaches it | The first version said yes, since no hypervisor lacked a cable. The simulator then hid a host behind such a switch. Saying no always would need a human for every rack of DHCP servers or storage nodes |
| Does a core switch's cable place a host that has no rack? | No | It may be a new switch of any rack |
| A rack named `Rack 1` in a reach | Every known rack whose name is in the text counts | Refusing such names would lose a cloud's backup over spelling. Before, the reach was racks `Rack` and `1`, and retiring those left it empty |

## What remains

A host that is missing from evidence which is otherwise whole cannot be told from no host.

At first a lost host kept every subnet from completing but not every rack, so that one scrapped machine in the backup would not hold up every scope.
But then its new rack read `complete` without it, by the very list that the subnets did not trust. Now it holds up every rack too, until the one `retire`
that the subnets need anyway. The drill's checker demanded the old answer, and now refuses it. The table below was measured before this change.

## What the rules cost in availability

`python -m benchmarks.availability ESTATE`, on the Larkspur preset with seed 1, before any event. It has 100 racks and 414
subnets. "Before" is af13fd4, and "after" is the next commit, 41d1c88, which has these two rules and no other.

| Estate | Subnets blocked | Racks complete | VMs unknown | Addresses unknown | Human needed |
| --- | --- | --- | --- | --- | --- |
| As generated: cables, one dark rack | 5 → 5 | 95 → 95 | 7,144 → 7,144 | 20,881 → 20,881 | No |
| No cables, nobody dark (rule 1) | 0 → 202 | 96 → 0 | 2 → 6,002 | 13 → 60,967 | `roster confirm` |
| The same, once confirmed | 0 → 0 | 96 → 96 | 2 → 2 | 13 → 13 | No |
| No cables, confirmed with no file, one dark rack (rule 2) | 5 → 204 | 95 → 0 | 7,144 → 7,144 | 20,881 → 80,277 | A roster file |
| Cables, and one silent host that they leave out (rule 2) | 3 → 202 | 95 → 95 | 6,033 → 6,033 | 1,449 → 61,280 | `retire`, or its rack |

So a cabled cloud pays nothing for a dark rack. A scrapped host closes every subnet without a registrar until one command is run.
The rule on a reach that only the backup states closed no further subnet here: the preset's are the dark rack's own.

## What they cost in time

Each host adds a few facts to sets by rack and by switch, and takes them back when it changes, so a change costs as much as the
host has cables. Subnets with one reach and registrar share one answer, and at most 100 hosts from other racks are named in it.

`python -m benchmarks.cover`: 42,000 hosts, half of them dark, and 50,000 subnets. CPU seconds of one run each, on a busy 32-core machine.

| | Before | After |
| --- | --- | --- |
| The first question after a restart | 0.6 | 1.1 |
| All 51,001 scopes | 11 | 1.4 |
| The queue | Stopped after 2 minutes, at over 6 GiB | 1.5 |

A host that falls silent and a question about its rack take about 1 ms together.

The first version picked those 100 hosts by sorting all that were unplaced, at 6 ms a change in a fleet without cables. It also
sorted every waiting scope for each of the queue's 500 items, which took 8 s.

## A backup of another cloud

It was accepted in silence, and its hosts then blocked the cloud for good. Now the order carries a sample of the backup's hosts,
and the ledger refuses it if no connected agent is among them. That takes no further round trip, and comes before anyone is fenced.
Fetching the store's list of hosts in the client was the alternative, but it would grow with the fleet on the path to a settled store.

A twin cloud has the same host names, so the reports are compared too, by subnets and a sample of VMs. That finding only fails the
command and raises a queue item. Dropping the backup unasked would free its reserved addresses if the guess were wrong.

## Two faults of the checker

Drawn estates 63317 and 63318 failed on right answers. In the first, hosts newer than the backup were blind from the start: they
connect, cannot read their rack, and so are in every reach. In the second, a new subnet's only address went at time 0, before any
scan. The easy fix for that was to call the subnet doubtful, but that also stops the checks on what is granted in it. So the
checker only stops demanding that the store know it. Sixty further drawn estates, from 71000, passed.

## The rules, case by case

A rack is accounted for by a confirmed roster, or in this way:

- **Its cables are whole.** Every switch that serves the rack answers, and together they list a cable to every hypervisor that
  has reported from it. A switch serves its own rack, and that of any hypervisor it is cabled to. An empty list proves nothing,
  unless the rack has no hypervisor on record and no subnet names it. Nor does one from LLDP, or from a script without `whole_cables`. Retiring a hypervisor that had no cable does not make the list whole.

A host that any row of the backup names is waited for, and so is one that another machine names, whatever the roster says. That may be at
the end of a cable or a tunnel, a storage client, a subnet's registrar, or a migration's destination.

A volume may be on any storage node, and on any hypervisor or switch once one of that kind has reported a volume or has one in the backup.

A host's rack on record is its agent's `rack` setting, or else the roster's or the backup's.
A silent host may have been moved since. It always holds up the rack on record. What else it holds up
depends on the evidence of where it is now:

- **A cable leads to it.** It also holds up the racks that this switch serves.
- **A roster gives its rack.** It holds up nothing more, unless a cable says that it is elsewhere, or its last one is pulled later. Confirming a roster also
  confirms the rack that a host has reported for itself, as long as none of its cables has been pulled.
- **Nothing places it.** It could be in any rack whose cables are not whole, so it holds up all of those.
- **Its own rack is listed without it,** by whole cables or a roster file. It has been moved or scrapped, so it also holds up
  every rack and subnet. That stays so if the switch then falls silent.
- **Only its name is known.** It holds up every subnet, unless a rack's own switch has a cable to it.

A host that answers may have moved too, and a bundle takes its `rack` setting from a file that may be as old as the backup. So
it also counts in the rack that a roster gives it, and in those that its switch serves, unless a roster picks one. With no cable
and no roster row, it counts in every rack whose cables are not whole, if it has no `rack` setting or its cable was pulled.
Wherever it counts, it must answer the roll call, be fenced and be sure of its addresses.

A new VM goes on a host only if the subnet reaches its rack on record, and every rack that disputes it:

- The roster's, if that is another.
- That of its switch, until a roster row answers it. So racks that share a switch need a roster file.
- That of its switch even then, if its own rack's switch leads only to others.

`attest --rack` and `retire --rack` leave out a silent host whose rack is disputed in this way, or is listed without it, since it may be running
elsewhere. Name it with `--host`. If no other host there is silent, they refuse with `seem-moved`.

## Telling a second machine from the first

| The new agent has | It is taken for |
| --- | --- |
| The same run of the kernel | The same machine if the folder of its credentials, or the one above it, is the very same, and else another |
| Another run | The same machine if both know their hardware, and the board's UUID and the lowest burnt-in MAC are the same. Else another |

The second machine is forgotten with no command once the first is back, and the second reports all that it had under a new name,
from the same folder. From a new folder it needs `retire`.
