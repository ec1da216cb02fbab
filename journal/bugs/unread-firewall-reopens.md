# A port whose rules no agent can read gets a deleted rule back

**Found by** a developer (a model), as a limit of [reading other firewalls](repair-misses-other-firewalls.md). Fixed in part.

**How it shows.** A rule is deleted after the dump, and no agent can read a running port's rules. The repair keeps the dump's rule, and only names the port
in the report. neutron's agent applies the database's rules when it starts, so the firewall opens. A newer rule is lost in the same way. This was shown on the SQL, with no neutron running.

**Cause.** An earlier agent, a silent `ovn` agent, another backend of iptables or over 16 KiB of rules leave the port's `firewall` empty.

**Fix.** If another member of one of its groups is read, and lacks a rule of that group, the port is held: its VM is locked, and the repair is refused until
that host's neutron agent is kept stopped.

**Cost.** That is needless if the other member has only left the group.

**Open.** If no member is read, a changed cloud and an unchanged one give the same export. To hold every such port would stop each repair of an unchanged
cloud with the `noop` firewall or with agents of 0.3.0.

**What to do.** Upgrade or restore the agent and export again, or compare the rules of each port that the report names before its neutron agent starts.

**Test.** In tests/openstack/test_groups.py, `test_an_unread_port_is_held_if_other_members_show_that_a_rule_has_gone`, and for what is open
`test_a_deleted_rule_does_not_return_to_a_group_whose_ports_are_all_unread`.
