# The hand-back stopped at firewall changes that the repair meant

**Found by** [the oracle](../openstack-oracle.md), seed 4010, on 2026.2 under Open vSwitch. Fixed.

**How it showed.** A stopped VM kept its tap, and so its flows. The repair [withheld](../security-groups.md) a rule from it, neutron removed the flow, and the watch held the host again.

**Cause.** The watch took any lasting change of a firewall for harm. Reading it showed a second case: a running port whose host had forgotten a migrated member regains that when neutron's agent starts.

**Fix.** A stopped VM may lose rules. It may still gain none. A port may regain a member of a list that has the port itself, if that member's own port has had the whole list since before the watch began.
A wrong database that joins two groups changes both ports, and still stops it.

**A second reader** (a model) found the second rule too wide. One member's list excused every address in it, though a list can keep a port that has left. And any project's port with the same addresses could be that member.
Each regained address now needs its own port's word, in the same project. The first rule stands: it only narrows what a VM passes that passes nothing now.

**A third case** was seed 4008, with a dark host. The first repair admitted an unseen member by a rule for its address. The second put that port in its group and ended the rule, and the watch stopped at the lost rule.
The first hand-back had met the reverse change, and probably passed only since rules are read every 30 s. The watch now compares peers, whether a list has them or a rule of their own.
Reading on showed that a second repair also ends such a rule if nobody has the address. That passes only beside a list for the same traffic, and for an address in a known subnet that no agent reports. No cloud has shown that one.
Another reader (a model) saw that a silent host's guest has such an address too, so no host may be silent. A machine that no agent sees still looked vacant.

**So the store judges no address vacant any more.** `verify` has the rows and the flows side by side, and its verdict lists the ports whose flows will rightly change. That also passes an isolated host that catches up with tenants' edits, which had stopped its batch.
The store had likewise passed any list that lost an address which no guest has. It now asks, and the answer is no if the verified database has that address in a group.
We first meant to list the addresses that may go. But a port that a customer makes and deletes during the hand-back is in no such list, and would have stopped it.

**Rejected.** Taking a stopped VM's flows for current. An agent reports remembered flows just like present ones, and a mark for that would change each port's row when its VM stops.

**Tests.** Those of firewalls in tests/handback/test_causes.py. The second case was not seen on a real cloud.
