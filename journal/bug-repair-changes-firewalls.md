# The repair changes what running guests' firewalls admit, and does not say so

**Found by** an independent tester (a model), part: connectors. Open.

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

**Test.** Four tests in tests/real/cloud/test_tenants_changes.py. A warning in the report would satisfy each.
