# A port whose rules no agent can read gets a deleted rule back

**Found by** a developer (a model), as a limit of [reading other firewalls](repair-misses-other-firewalls.md). Fixed.

**How it shows.** A rule is deleted after the dump, and no agent can read a running port's rules. The repair keeps the dump's rule, and only names the port
in the report. neutron's agent applies the database's rules when it starts, so the firewall opens. A newer rule is lost in the same way. This was shown on the SQL, with no neutron running.

**Cause.** An earlier agent, a silent `ovn` agent, another backend of iptables or over 16 KiB of rules leave the port's `firewall` empty.

**First fix.** The port was held only if another member of one of its groups was read, and lacked a rule. If no member is read, a changed cloud and an unchanged one
give the same export, and holding both seemed too dear, because of agents of 0.3.0. Their rows are now refused.

**Fix.** Rules that are not read [count as different](../safe-by-default.md). Every running port with unread rules locks its VM, and the repair is refused until that host's
neutron agent is kept stopped. A stopped VM has the same problem when it starts. It is locked if one of its groups admits outsiders, and neither a running member, OVN nor
its own last rules confirm that group.

**Cost.** An unchanged cloud whose firewalls cannot be read needs an operator. So does a long-stopped VM that is alone in a group with such a rule.

**Test.** In tests/openstack/test_groups.py, `test_a_deleted_rule_does_not_return_to_a_group_whose_ports_are_all_unread` and the one after it.
