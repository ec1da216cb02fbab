# The host's own address is given out, behind a libvirt network or under a label

**Found by** an independent tester (a model), part: recent changes to the real sources.

**How it shows.** A VM is created with the hypervisor's own address on that network, in two cases:

- `networks` names a libvirt network with `<forward mode='bridge'/>`, and the address is on the host's bridge behind it.
- The address has a label, such as `br7:1`, as ifupdown's aliases and keepalived give it.

This breaks promise 5, and docs/machines.md: "The host's own addresses on each bridge or libvirt network in `networks` are held too."

**Cause.** `Hypervisor._hold_own_addresses` looks for a device with exactly the name in `networks`. A libvirt network's name is no
device's, and such a network has no `<ip>`. psutil lists a labelled address under its label.

**Test.** tests/real/machines/test_hosts_other_addresses.py. With `ROLLCALL_CONTROL=1` it leaves out the triggers, and passes.

**Fix.** `leases.own_addresses` lists every device's addresses without their labels, and gives each libvirt network
those of its bridge. It costs nothing.
