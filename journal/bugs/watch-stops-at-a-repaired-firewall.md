# The hand-back stopped at firewall changes that the repair meant

**Found by** [the oracle](../openstack-oracle.md), seed 4010, on 2026.2 under Open vSwitch. Fixed.

**How it showed.** A stopped VM kept its tap, and so its flows. The repair [withheld](../security-groups.md) a rule from it, neutron removed the flow, and the watch held the host again.

**Cause.** The watch took any lasting change of a firewall for harm. Reading it showed a second case: a running port whose host had forgotten a migrated member regains that when neutron's agent starts.

**Fix.** A stopped VM may lose rules. It may still gain none. A port may regain a member of a list that has the port itself, if that member's own port has had the whole list since before the watch began.
A wrong database that joins two groups changes both ports, and still stops it.

**A second reader** (a model) found the second rule too wide. One member's list excused every address in it, though a list can keep a port that has left. And any project's port with the same addresses could be that member.
Each regained address now needs its own port's word, in the same project. The first rule stands: it only narrows what a VM passes that passes nothing now.

**Rejected.** Taking a stopped VM's flows for current. An agent reports remembered flows just like present ones, and a mark for that would change each port's row when its VM stops.

**Tests.** The last three in tests/handback/test_causes.py. The second case was not seen on a real cloud.
