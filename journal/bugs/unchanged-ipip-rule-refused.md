# An unchanged rule for `ipip` stops the repair under the hybrid firewall

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** A group admits the protocol `ipip` from its own members, as for Calico. Nothing changes after the dump. The repair is refused, since the group "has a rule that its host does not enforce
(ingress,4,4,,,)". With `--isolated @unrestored` the VM is locked, and gets a `recovered-…` group.

**Promise.** docs/openstack.md: "whatever the dump describes and has not changed, however unusual" is restored exactly.

**Cause.** Neutron hands iptables the name, which /etc/protocols makes 94. `PROTOCOLS` in backup/openstack/security.py makes it 4, as the Open vSwitch firewall does.

**Fix.** For a port under iptables, the dump's `ipip` is compared as 94.

**Cost.** None.

**Test.** `test_an_unchanged_rule_for_a_tunnel_needs_no_word` in tests/real/cloud/test_flags_unread.py.
