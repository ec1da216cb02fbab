# The hand-back cut off a VM whose port was spare in the dump

**Found by** an independent tester (a model), on Zed with l2population. Fixed.

**How it showed.** A released hypervisor dropped its tunnel from the VM's host, until that host's own batch.

**Cause.** The repair bound the port and left it `DOWN`, for its agent to renew. l2population builds the other hosts' flows from the `ACTIVE` ports.

**Fix.** Under Open vSwitch, `repair/bindings.py` makes each port `ACTIVE` that is wired and in use, whether a VM's, a router's or a DHCP server's.

**Cost.** None known.

**Tests.** tests/openstack/test_held_agents.py and tests/real/cloud/test_half_released.py. The tester's script is right now.
