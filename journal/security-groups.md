# How does the repair get Open vSwitch's security groups right, when no host knows a group?

At least twelve seeds of [the oracle](openstack-oracle.md) failed here, each in a new way. One class of 1,017 lines inferred groups from flows, wrote SQL as it went, and was also its own check:
`verify` ran it again. Each fix added an inference, and most refusals came from a rule that was deleted from a default group.

## The design

| Part | Job |
| --- | --- |
| `openstack/firewall` | The forward model: from rows to the peers that each rule admits, compared with a port's flows. It imports nothing of the repair |
| `groups/members.py` | The one inference: which group a list is. A port is in the group whose list has it |
| `groups/settling.py` | Takes ports out of groups until the model admits no more than the flows. Then withholds what nothing confirms |
| `groups/exact.py` | Adds what is then lacking, with listed members as ports |
| `groups/writing.py` | Writes the difference from the dump |

Leaving a group only narrows what others admit, so the third step ends, and the fourth needs no guess. A wrong inference can therefore cost a port its group's name, but no traffic.
The model runs once more on the result, and `verify` runs it on the rows of the scratch server.

The database is the list of what an earlier repair made: each such group's id follows from its kind and its content. We kept that in place of a table of our own, since 0.6.0's groups have the same ids.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| A listed member lacks a rule of its group | Delete the rule. Other members that have it get it back in a group of their own | Refusing, as before. Or the port leaves, which empties the default group for one deleted rule, and leaves that rule for the next VM |
| Hosts' lists of one group differ | One list decides: the one closest to the dump | Their union. Then one port that moves to a new group with the same rule takes every other member out of the old one |
| A stopped port in an open group, listed nowhere | Kept out, with a line that puts it back | Locking its VM, which takes a human for each. Trusting its remembered flows, which may be older than its leaving |
| A newer rule whose list equals an older group's members | A `members-…` group | Naming the older group, which admits its later members on a guess. It is named only if another port has that very flow from it |
| The form of what is withheld | SQL. The rule's standard attributes stay, so it returns with its id and description | Commands for the API, which act at once but give new ids |
| A second repair | Withholds again, and its `restore-flags.sql` puts back what the first did not doubt | Trusting a repaired database. It may be a nightly dump after [a second loss](bugs/second-loss-skips-safe-values.md) |

## The property test

tests/openstack/test_random_groups.py plays random calls against a simulation of the flows, runs the real repair of ports, and applies its SQL in SQLite. A seed takes about 30 ms.
In odd seeds hosts keep members that have gone, and forget those that migrate. A third have a dark host, and then a second repair.

| Code | First repairs that fail | Second repairs that fail |
| --- | --- | --- |
| Before, seeds 0 to 239 | 137 of 240: 89 refused, and 48 admitted more, some of them only a deleted VM's address | 46 of 80 |
| The first draft of this | 58 of 1,500 | 32 of 500 |

Some of the draft's failures were the test's own idea of what an isolated port is meant to have. These were the repair's:

| Seed | Fault | Rule now |
| --- | --- | --- |
| 71 | One host still listed a deleted port, so the others seemed to have forgotten it | Only a running member can have been forgotten |
| 301 | The same for a port that had left, whose lack of the rule a wider one hid | It must show the group's own list itself |
| 618 | Another group's list, joined to a wider range of ports, passed for the whole one | Both lists must be for the same ports, and the smaller must be no other group's |
| 355 | A rule that the repair added then voided that allowance | Groups with no rules do not count, and the settling runs once more |
| 88, 959 | An address that DHCP gave to a renumbered port was taken for vacant | It is in use |
| 507 | A tenant had named a `recovered-…` group in a rule, and the second repair put another port in it | A named group is not reused |
| 8488 | A listed spare port kept a rule that nothing confirmed. It has no VM to lock | It is kept out |
| 9379, 10307 | A port joined a group by one list, and members whose list lacked it seemed to have forgotten it | It joins only if no member's own list lacks it. So a newer VM that a host has forgotten gets exact rules instead |
| 164, 174 | In an unchanged cloud, running ports got needless groups | Another port's rule is lent only for a flow that is lacking. An idle group loses its own members' rule before it loses listed members |
| 15, without ipsets | A port's own pairs were left out of its group's members | iptables leaves out only its fixed addresses |

Reading neutron's source for the simulation showed that its agent cuts a rule for all of TCP into ranges once another rule for a group has ports. The host then shows 1 to 65535.
The first draft would have withheld such a rule. The simulation is compared with real flows in tests/real/cloud/test_groups_at_the_edges.py. Its lagging is from the source and the oracle's logs, and is not compared.

Reading for other ways in showed that a trunk's subport, and a port in mid-migration, were never compared, though their hosts are not held. They are now.

## What is left

- A change that leaves every running member's flows as they were cannot be seen. If a rule is deleted from one group and its running members have the same from a newer one, a later VM in the first still gets it.
- A host that has forgotten a member looks like one whose port has moved to a newer group of some of the same members, with the same rule. If another host's list has that port too, we take the first.
- A rule that is made between two repairs acts at once on the members that the first kept. An isolated port [gets it only with proof](bugs/second-repair-widens-a-kept-member.md).
- A group with a port on an unseen host keeps its rules until the second repair, also for a new VM. Moving them to a group of the unseen ports would close that, and would shut in the VMs that replace a dark rack's.

## Costs

On 15,000 simulated ports in 1,000 projects, with 10% stopped and 5% replaced, the groups took 3.2 s of CPU, and 7.3 s before. That is one run each, on shared cores.
747 stopped ports' memberships and idle rules were withheld. The report had 1,170 lines about regrouped ports, and 471 before.
