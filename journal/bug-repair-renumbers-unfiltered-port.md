# The repair gives a running guest without port security its former address

**Found by** an independent tester (a model), part: connectors. Open.

**How it shows.** After the dump, a tenant changes the fixed address of a port that has no port security (`openstack port set --fixed-ip`).
The port may be the dump's or a newer one. The cloud reads `complete`, the queue is empty and no VM is locked. After step 9 of the
checklist, neutron has the former address, and dnsmasq offers that to the guest's MAC, so the guest is renumbered when it renews.
The report lists the true address only among those withheld, and the queue then offers it for `release --all`.

**Promise.** 1 and 3: nothing running is renumbered, and nothing goes back to an older observation. docs/openstack.md says that the
repair corrects addresses, and that anything inexact is locked.

**Cause.** With no flows, the hypervisor claims the address in nova's metadata, which nova does not rewrite when a port changes.
dnsmasq's entry names the port's MAC with the true address, but no port. `Assignments.repair` asks `is_leased` only about addresses that the
hypervisor lists, and `Ports._add_stand_ins` skips the entry because a port has that MAC. Nothing notices that the two disagree.

**Test.** `test_dhcp_goes_on_giving_a_port_without_port_security_its_address` in tests/real/cloud/test_tenants_changes.py.
