# The repair takes a group with a gateway in it for the whole world

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** Under the Open vSwitch firewall, one VM has the allowed address pair `0.0.0.0/0`, as a NAT or VPN gateway does. The repair is written with no
refusal, locks none of these VMs, and names none in its report. After neutron's agents restart:

| Since the dump | After the repair |
| --- | --- |
| The gateway joined a new group `admins`, and a VM began to admit SSH from that group | That VM admits SSH **from anyone** |
| A VM that admits the gateway's group, as in `default`, lost its rule for RDP from anyone | The rule is back |
| Such a VM got a rule for HTTPS from anyone | The rule is gone, so its clients are shut out |

**Promise.** 1, and docs/openstack.md: "Firewall rules that the dump lacks go into a security group called `recovered-…`. A port leaves a group … that has a rule
which its host does not enforce."

**Cause.** For a member's `/0`, neutron's flow matches that member's MAC (`dl_src`, in `create_flows_for_ip_address`), so it admits only what the gateway forwards.
`firewall.rules_by_port` ignores `dl_src`, and lists `0.0.0.0/0`. `Security._members` takes the pair at its word too. So `_wider` finds any rule enforced, `_lacking` finds any rule
given, and a list that is no known group is recovered as a rule with no remote.

**Fix.** A `/0` in a host's list, or among a member's pairs, no longer counts as the world. It is compared as one address that nobody has, so it covers no other rule. If the list is
a known group, the recovered rule names that group. If not, no rule can say the same, so the repair is refused, and with `--isolated @unrestored` the VM is locked. Under iptables such a pair does admit anyone, as before.

**Cost.** Agents report an address group's `/0` in the same words. So a newer rule for such a group is refused too, where it used to be written as a rule for anyone.

**Test.** The first three tests of tests/real/cloud/test_groups_with_gateways.py. Their twins have no pair, and pass. Also tests/openstack/test_gateways.py.
