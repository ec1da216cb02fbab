# A hypervisor's own address closes every subnet while any host is silent

**Found by** an independent tester (a model). Fixed. It came with [the fix for undescribed subnets](undescribed-subnet-overlaps.md).

**How it showed.** On real libvirt, a hypervisor has 192.168.77.2 on the bridge of the network `front`, whose only subnet is 10.1.0.0/24. Another hypervisor falls silent.
Every provision then gets `subnet-blocked`: "Subnet front-v4 may overlap it on its network". That includes a sealed subnet of another network.
With 10.1.0.2 on the bridge, and in 60201a99, both subnets give out addresses.

**The promise.** A silent host blocks only itself and what it could hold. A subnet with a registrar or a seal stays open beside it.

**Cause.** `Kept.hold` reports the address under the made-up subnet `front-v4`, with no port. It fits no range, so `Joins.subnet` leaves it there.
`Undescribed.of` then takes `front-v4` for a subnet of any range on any network, although its id names the network.
By reading, a stranger in the neighbour cache, a router's port, or an OVN switch with no ranges does the same.

**Fix.** A row whose subnet id its host made up does not count, in a report or in a backup that is an export. Nor does a witness's row. **Cost.** None.

**Test.** tests/ledger/test_undescribed_subnet.py. The tester's lab was run again, but not kept.
