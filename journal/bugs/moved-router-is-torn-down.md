# The hand-back tore down a router that had moved since the dump

**Found by** an independent tester (a model), on Zed with Open vSwitch and two network nodes. Fixed.

**How it showed.** The released node's L3 agent removed the router, with its floating IP. The node that the dump named was still held, so it ran nowhere.

**Cause.** The repair took `routerl3agentbindings` for something that neutron renews. It never does.

**Fix.** `repair/scheduling.py` schedules each router, and binds its ports, where it runs. A newer node's agent is added.
A router that runs on two nodes, or an HA router on a node that the dump lacks, keeps the L3 agents held. See [the decision](../half-released-cloud.md).

**Cost.** Those two cases need `--mend` or `--accept`. HA and distributed routers follow neutron's source, and were not run.

**Tests.** tests/openstack/test_held_agents.py and tests/real/cloud/test_half_released.py. The tester's script is right now.
