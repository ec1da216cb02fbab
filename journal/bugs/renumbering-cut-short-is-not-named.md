# A renumbering that the loss cut short was undone, and the report did not name its port

**Found by** a model, through [a lab that failed by chance](../failures-by-chance.md#a-loss-before-the-switch-had-followed). The port is now named. The change itself is still lost.

**How it showed.** Under Open vSwitch, a tenant renumbers a running VM's port. DHCP follows, and the databases are lost before the hypervisor's agent does.
The repair gives the port its former address, and DHCP offers that again. The report had the new address only among those withheld, with no port.

**Cause.** The firewall outranks DHCP, and `Assignments` did not look at DHCP's entries for a running port with flows.

**Fix.** "Not recovered" names the port, its VM and the address, and asks for the change to be made again.

**Rejected: following DHCP.** A renumbering in the other direction, with DHCP behind, leaves the same evidence. The guest can use only what its firewall passes, so to follow DHCP could cut it off.

**Cost.** One more pass over the export's addresses, not measured. The export shows a withdrawn entry like a present one, so a port can be named whose renumbering was complete, until its former address is released.

**Tests.** tests/openstack/test_renumbered.py.
