# A DHCP server on a hypervisor lost its newer address

**Found by** tests/real/cloud/test_routed_network.py, once, on an overloaded machine.

**How it showed.** DHCP had been switched on for a subnet after the dump. After the repair, the hypervisor's DHCP agent got `IpAddressGenerationFailure`, and served none of that network.

**Cause.** A hypervisor claims no DHCP port, so the repair did not restore the port's newer address, and the agent asked for another.
The range was probably withheld, since that test exports without waiting for a complete cloud. That part is a guess.

**Fix.** `repair/scheduling.py` gives each server's port the addresses that the server has. **Cost.** None known.

**Test.** tests/openstack/test_held_agents.py.
