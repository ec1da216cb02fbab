# A VM was answered `created` with an address that its network would not give it

The first case was found by an independent tester (a model), part: machines. The second was a documented limit.

**libvirt's DHCP.** On a libvirt network with a DHCP server, the new VM was leased another address than the answer named. That one
read `absent`, and was given out. The create had never told the server. It now adds a host entry before it defines the domain,
and removes it on a failure, `unplug` or `delete`. An address that the server cannot be told to give is refused. Refusing every
such network was simpler, but it is libvirt's default set-up.

**neutron's agent.** It puts a port that neutron does not know on the dead VLAN, as soon as it is no longer held. A create on one of
neutron's VLANs is now refused while that daemon is on the host, held or not. Making it work would need the port in neutron's
database, which is lost.

Tests: `tests/real/machines/test_outcomes.py`.

**Cost.** A cloud that only holds neutron's Open vSwitch agent gets no VM from `rollcall provision` on those VLANs.

**An agent that returns after the repair.** A VM can be made while that daemon is down, and step 9 of the checklist starts it. The repair
wrote nothing of such a VM's port. It now adds the port, bound to its host, with its address and without port security, as it runs. A wired
port of any other VM that nova did not make is listed under "Keep neutron's agent stopped". `tests/real/cloud/test_provisioned.py` shows
the first under real neutron, and `tests/openstack/test_outside_nova.py` both.

**Open.** If the daemon is started with no repair written since the VM was made, it still cuts the port off. Nothing on the host says
whether it will return. Refusing every VLAN that neutron once wired would end provisioning for the sites that have given neutron up.
A port without `iface-id` would be left alone, but neutron gives its VLAN to another network once its own last port has left, and
the VM would then be on another tenant's network.
