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

**An agent that returns after the repair.** A VM could be made while that daemon was down, and step 9 of the checklist starts it. The repair
wrote nothing of such a VM's port. It now adds the port, bound to its host, with its address and without port security, as it runs. A wired
port of any other VM that nova did not make is listed under "Keep neutron's agent stopped". `tests/real/cloud/test_provisioned.py` shows
the first under real neutron, and `tests/openstack/test_outside_nova.py` both.

**An agent that returns with no repair.** If the daemon was only stopped, a VM was made, and the daemon was then started, it still cut the
port off. Only that daemon writes the marks by which a VLAN is known, so a create on one is now refused unless the libvirt source has
`neutron_removed = true`. A daemon that is there refuses it even then. The same harm needed no stopped daemon if `networks` named neutron's
bridge on a host with no guest. That bridge is now known by its patch ports too. Both are in `tests/real/machines/test_outcomes.py`.

**Cost.** A site that has given neutron up must say so in each hypervisor's settings. If that is false, the port is cut off as before.

| Not built | Why |
| --- | --- |
| Looking for the installed program or its unit | A stopped container shows neither, and missing evidence must refuse |
| Refusing while the bridge has neutron's controller | The operator would have to remove it, and Open vSwitch may flush the bridge's flows at that |
| A port without `iface-id`, which the daemon leaves alone | neutron gives its VLAN to another network once its own last port has left, and the VM would then be on another tenant's network |
