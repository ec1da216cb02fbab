# The hand-back put one DHCP port on two hosts

**Found by** an independent tester (a model), on Zed with two network nodes and a current dump. Fixed.

**How it showed.** 30 s after the first node's release, the second's DHCP MAC and address were on both, and the hand-back stopped.

**Cause.** A held agent sends no heartbeat, so neutron gave its networks to the released one, while its dnsmasq ran on.

**Fix.** The repair dates the heartbeat of each agent that hosts a router or a DHCP server in the year 2200. The agent's first report overwrites that.
It also schedules moved and newer DHCP servers where they run, each with its own port. [The decision](../half-released-cloud.md) has the options that lost.

**Cost.** Nothing fails over from such an agent until it has reported, or its host is retired for a second repair.

**Tests.** tests/openstack/test_held_agents.py and tests/real/cloud/test_half_released.py. The tester's script is right now.
