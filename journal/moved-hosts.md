# Where to wait for a dark host that may have moved

A subnet with no registrar waits for the hosts on record in its reach. A dark host that had changed racks was awaited in its
new one only if a cable led there, it had never reported, and its old rack still had a switch. Otherwise one of its addresses
could be given out again. `tests/outsider/cabling.py` has real drills that did so: a move to a rack without cables, and a
renamed rack. The third way, a cable moved after the host had reported, was found by reading: cables were never forgotten.

## Options

These were weighed on the estate format and not timed, since they differ in what they answer.

| Rule for a silent host | Why not, or why |
| --- | --- |
| Believe its rack (0.2.0) | Gives out an address twice although the reports contradict the record |
| It is in every reach | One dark rack closes every subnet without a registrar, against promise 6 |
| With no cable from its own switch, it is in every reach | A scrapped host looks the same, and would close racks whose cables show that it is not there |
| With no cable from its own switch, it is in every rack that reports no cables | Nearly right, but the format does not promise that a switch lists *all* its cables. A partial list proves no absence, in the old rack or in the new |
| The same, but a list counts only if it is *whole* | **Chosen** |

A rack's list is whole if its switches have all reported, there is a cable, and every hypervisor that reported from the rack
has one. That is the only test of a list that the reports allow. The check of 0.2.0 turned the fourth rule down
because a scrapped host would block racks without cables. It does, and now that is accepted: those reports are exactly those of a
host that moved there, and a wrong answer costs more than one `retire`. Where every rack's list is whole, a scrapped host blocks
only its own rack, and racks that are dark anyway. Attesting such a rack speaks for whatever stands in it.

| The silent host's cables | It is awaited in its own rack, and in |
| --- | --- |
| One is to its own rack's switch, or to one that stands in for it | No other |
| All are to other switches | The racks that those serve |
| None, and its rack's list is whole | Every rack whose list is not whole, or whose switch is silent |
| None, and that list is not whole | No other |

## What remains

In each case a host that stayed gives the same reports, and waiting would close other racks for an ordinary dark host.

- No cable leads to it, and its old rack's list is not whole. That includes every fleet without cables, and an old switch that
  has never reported. If the old switch went dark after listing it, that cable is believed.
- Its new rack's list looks whole, and leaves out just this host.
- Its old rack has no switch, and nothing shows that the rack does not use the switch that it is cabled to.
- It is itself a switch.

## Checks and cost

The checker has its own version of the rule. `python -m tests.outsider.recabled 72000 60 FOLDER` draws estates with moved and
scrapped hosts and missing cables, and the two agreed on all 60. Tracing 100 racks of 42 hosts takes 10 ms. It is done again
for one rack when a host or cable in it changes, and for all when a switch's own row does, but only once somebody asks.

## Two faults of the checker

Drawn estates 63317 and 63318 failed on right answers. In the first, hosts newer than the backup were blind from the start: they
connect, cannot read their rack, and so are in every reach. In the second, a new subnet's only address went at time 0, before any
scan. The easy fix for that was to call the subnet doubtful, but that also stops the checks on what is granted in it. So the
checker only stops demanding that the store know it. Sixty further drawn estates, from 71000, passed.
