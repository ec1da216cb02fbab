# The hand-back cut off a hypervisor that was newer than the dump

**Found by** an independent tester (a model), on Zed with Open vSwitch and VXLAN. Fixed.

**How it showed.** Each released agent dropped its tunnel to that host, until the host's own batch. The hand-back passed.

**Cause.** Only a host's own agent renews its row of `ml2_vxlan_endpoints`, and the others go by that table.

**Fix.** The export lists the tunnels' far ends. `repair/tunnels.py` adds an endpoint for each that is a host with neutron's agent, or a silent host.
It also writes the agent's `tunneling_ip`, which l2population goes by. A renumbered host is treated alike.

**Cost.** With l2population, a silent host's newer ports cannot be written, so the other hosts' agents stay held until the operator signs for that.

**Tests.** tests/openstack/test_held_agents.py and tests/real/cloud/test_half_released.py, which reads flows and sends no packets. The tester's script is right now.
