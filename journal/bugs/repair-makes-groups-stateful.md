# The repair makes a newer VM's stateless firewall stateful

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** Under the hybrid firewall, a VM is started after the dump in a stateless security group. After the repair its connections are tracked: iptables has `--zone` in place of `--notrack`.
So replies pass that no rule admitted, and packets that conntrack calls invalid are dropped. The VM is listed only as added.

**Promise.** 1, and docs/openstack.md: "taps on Open vSwitch … are restored exactly".

**Cause.** `hybrid.rules_by_port` does not read `--notrack`, and `Security._recovered` always writes `stateful = 1`.

**Fix.** The agent ends such a port's `firewall` with `stateless`, and the recovered group is written so. A running port under iptables that differs in this from one of its groups stops the repair.

**Cost.** One more word in `firewall`, which the repair of an earlier build cannot read.

**Test.** `test_a_stateless_firewall_stays_so` in tests/real/cloud/test_flags_unread.py. Also tests/openstack/test_gateways.py.
