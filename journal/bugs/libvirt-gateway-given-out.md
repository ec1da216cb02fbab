# A libvirt network's own address is given to a VM

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** `networks` names a libvirt network, and the backup has no `gateway_ip` for its subnet. The bridge's
address, which is the guests' gateway and DHCP server, is granted to a new VM. This breaks promise 5.

**Cause.** `leases` reads the network's XML for reservations, but nothing holds its `<ip address>`. The `dnsmasq` and
`ovn` sources hold their gateways.

**Test.** tests/real/machines/test_unheld_addresses.py, with `-k test_the_own_address_of_a_libvirt_network`. With
`ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** For each name in `networks`, the source holds the addresses of libvirt's network, running or not, and those on
the device of that name: a plain bridge had the same fault. An address outside every subnet leaves the cloud `complete`,
which a further test shows. It costs one listing of networks in each scan, which was not measured.
