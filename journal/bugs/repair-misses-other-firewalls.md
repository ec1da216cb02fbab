# Under OVN or the hybrid firewall, the repair puts back the dump's rules

**Found by** reading [the firewall fix](repair-changes-firewalls.md), which named it as a limit. Fixed.

**How it shows.** A rule is added or deleted after the dump. The repaired database has the older rules, and the report has no word of it.
The hybrid firewall enforces them when neutron's agent starts. OVN does when its database is next synchronised with neutron's.

**Promise.** 1.

**Cause.** Only the flows of the Open vSwitch firewall were read.

**Fix.**

| Firewall | Read from | The repair |
| --- | --- | --- |
| Hybrid | Each port's chains in iptables, and the ipsets, into the same `firewall` | As for the Open vSwitch firewall |
| OVN | Each port group's ACLs, by the `ovn` source. They carry the rules' ids | Deletes and adds those very rules. A rule that names a newer group locks the group's VMs |

Neutron's iptables driver ignores a rule's address group and admits anyone, and without ipsets it leaves a port out of its own groups.
The comparison allows for both, or an unchanged cloud would gain a rule for the whole world, or be refused.

**Cost.** A hybrid host runs `iptables-save`, `ip6tables-save` and `ipset save` every 30 s and when its ports change. The `ovn` source
follows two more tables, whose first reading is one request. Under the hybrid firewall, a rule deleted from a group that rules name now stops the repair.

**Limits.** A running port whose rules no agent could read got the dump's. [A later fix](unread-firewall-reopens.md) locks its VM and refuses the repair.

**Tests.** tests/real/cloud/test_hybrid_firewall.py is a whole recovery under neutron's `iptables_hybrid`. tests/real/machines/test_acls.py reads from real OVN
the ACLs that neutron's code words. The repair under OVN is tested in tests/openstack/test_groups.py and tests/real/cloud/test_sql.py, with no neutron running.
