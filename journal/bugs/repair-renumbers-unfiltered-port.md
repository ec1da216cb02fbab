# The repair gives a running guest without port security its former address

**Found by** an independent tester (a model), part: connectors.

**How it shows.** After the dump, a tenant changes the fixed address of a port that has no port security (`openstack port set --fixed-ip`).
The port may be the dump's or a newer one. The cloud reads `complete`, the queue is empty and no VM is locked. After step 9 of the
checklist, neutron has the former address, and dnsmasq offers that to the guest's MAC, so the guest is renumbered when it renews.
The report lists the true address only among those withheld, and the queue then offers it for `release --all`.

**Promise.** 1 and 3: nothing running is renumbered, and nothing goes back to an older observation. docs/openstack.md says that the
repair corrects addresses, and that anything inexact is locked.

**Cause.** With no flows, the hypervisor claims the address in nova's metadata, which nova does not rewrite when a port changes.
dnsmasq's entry names the port's MAC with the true address, but no port. `Assignments.repair` asks `is_leased` only about addresses that the
hypervisor lists, and `Ports._add_stand_ins` skips the entry because a port has that MAC. Nothing notices that the two disagree.

**Fix.** For a port whose addresses only the metadata tells, the repair follows DHCP. It gives the port what DHCP gives its MAC, and drops an
address that DHCP would list and does not. The export's tables could not say that: they show a withdrawn entry just like a present one, and
hide an entry behind a claim. So the manifest's `unshown` has `leases`, for the ports on which the two disagree.

**Tests.** `test_dhcp_goes_on_giving_a_port_without_port_security_its_address` in tests/real/cloud/test_tenants_changes.py,
tests/openstack/test_renumbered.py and tests/ledger/test_unshown.py.

**Cost.** An export reads the ports' attributes once more. The former address stays withheld. The store itself [still shows](metadata-address-reads-live.md) the metadata's
address as the port's, and the true one as `reserved`. With no DHCP on the subnet, nothing tells the true one.
