# A second hypervisor's DHCP server offers a new VM's address to another guest

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two hypervisors run libvirt's DHCP server for one network, and their ranges overlap. A VM is `created` on the first with 10.1.0.105.
The second then offers that address to a card with another MAC.

**The promise.** No address is given out twice.

**Cause.** `_leased` in rules/grants/dhcp_ranges.py takes the chosen host's range away from the others'. But a create adds an entry only on its own host.

**Fix.** Each range is reported with its server's address, and counts unless the chosen host has a server of that address. Two servers with one address are apart [unless a wire leaves the bridge](dhcp-servers-that-did-not-count.md), so hosts that each have
a copy of one NAT network still get VMs. Counting those too would refuse every address there.

**Test.** tests/real/machines/test_second_dhcp_server_leases_it.py, with its control.
