# How does every action learn of every hazard?

## Problem

A grant, a create's leave, a repeated reservation and a start each had their own list of who else may hold an address or a volume.
Independent testers (models) showed a dozen hazards that one list had and another lacked.

## Options

| Option | Why, or why not |
| --- | --- |
| Add each hazard where it is missing | Done twice before, and each time its siblings stayed |
| A grant's rule for all: nothing may name the thing | A start and a defined reservation name it themselves. And a stopped rival must not stop a start, or no conflict could be undone |
| The holders' rule for all | A grant must also keep off what was once used and is not released, which has no holder |
| **One function for what a VM already has, the grant's rule for what is new, and one table of tests** | Chosen |

`grants/holders.py` yields every other holder, and says whether it is idle. A start passes over the idle ones, and a repeated reservation does not. It takes its rows
from `unbinding.mentions`, as removals do. A create's leave repeats the grant's checks, now with the proof and the owner.

So there are still two rules. tests/ledger/test_hazards.py keeps them together: 20 hazards against five actions, with three cells excused in writing.

## Wrong guesses

- That the proof could simply be asked again. A host that fell silent after it had answered then put reservations in doubt.
- That every witness is a rival. By reading, each host of a libvirt network lists its reservations, and both members of a failover pair list their virtual address.
