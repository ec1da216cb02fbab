# The repair changes what running guests' firewalls admit, and does not say so

**Found by** an independent tester (a model), part: connectors. Fixed.

**How it shows.** Tenants edit security groups after the dump. The agents read the rules in force from the switch. After step 9 of the
checklist the rules differ. No VM is locked, and the report has no word of it.

| After the dump | After the repair | Cause, in openstack/security.py |
| --- | --- | --- |
| A database's group gets the rule "5432 from group web" | The rule is gone: the web servers lose their database | `_groups_for` skips each rule that names a group, for a port of the dump |
| A port with no group gets one | It has no rule at all, in or out. If its port security was switched off instead, it is on again | `widen` does nothing for a port with no group in the dump |
| A new VM admits SSH from a new group, whose one member is an older VM in `default` | It admits SSH from all of `default` | `_group_of` takes any one group of the dump that has all the members, however many more it has |
| The rule "3389 from anywhere" is deleted | The port is open to the world again | The dump's rules are never compared with the host's |

**Promise.** 1 and 3. docs/openstack.md says "Firewall rules that the dump lacks go into a security group called `recovered-…`", that a
recovered port gets the rules that its host enforces, and that only what no machine knows stays as in the dump.

**Fix.** Once every port has its groups and addresses, `Security.compare` works out what neutron will pass for each, and compares that
with what its host passes, both ways. Ports of the dump and newer ones take the same path.

| Difference | The repair |
| --- | --- |
| The host passes more | Adds rules to a `recovered-…` group. One names a group of the dump only if that has no member whom the host leaves out. Any other member gets a rule for its address |
| Hosts enforce rules for a group, and none admits one of its members | That port leaves the group. It is locked if its own rules cannot be read |
| A group has a rule that the host does not enforce | The port leaves the group and keeps the other rules. If any rule names that group, it stays: the VM is locked, and the host's agent stays stopped |
| Port security is on, or off | Switches it on; or locks the VM, and the host's agent stays stopped |
| OVN names other groups | Writes them. If one is newer than the dump, locks the VM |
| An allowed address pair has gone | Locks the VM |

A stand-in port joins the groups that list its guest, so a newer VM on a silent host is still admitted.
A stopped VM, or a host that an earlier repair locked VMs on, may be behind the dump. There a rule that the host lacks is only listed.

**Tried.** Holding every port whose host passes less: one VM taken out of `default` then held its whole project. Deleting the rule was
rejected, since ports that nobody sees may rely on it.

**Cost.** A rule deleted since the dump from a group that rules name, such as `default`, now needs `--isolated @unrestored` and an operator.

[Large groups](repair-misses-later-members.md) and [OVN and the hybrid firewall](repair-misses-other-firewalls.md) have files of their own.

**Test.** Four tests in tests/real/cloud/test_tenants_changes.py.
Further cases are in tests/openstack/test_kept_from_the_dump.py.
