# libvirt's DHCP server offers a reserved address to any other guest

**Found by** an independent tester (a model). Fixed.

**How it showed.** A libvirt network leases 10.1.0.100 to 10.1.0.110. `reserve` of 10.1.0.105 is `reserved`, with no seal. A DHCP client with another
MAC then asks for that address, and libvirt's dnsmasq offers it. After `provision` of the same address it offers another.

**The promise.** docs/provisioning.md: `reserved` means that the addresses are proven free and held. No reserved address is given out twice.

**Cause.** Only a create calls `dhcp.reserve`. `networks.addresses_named_by` and `leases.kept_addresses` leave the dynamic range open, though the
`dnsmasq` source keeps such a range back.

**Fix.** A hypervisor reports the `dhcp_ranges` of its running networks. An address in one goes only to a create on a host that serves it, since only that adds an entry.
So a create on another host is kept out as well. Having the reserved host add the entry would be a new action, with its own undoing at each cancel and restore.

**Cost.** Where the range is the whole subnet, as in libvirt's `default` network, `reserve` is refused until the range is narrowed.

**Test.** tests/real/machines/test_reserved_address_is_leased.py, with its control, and tests/machines/test_dhcp_ranges.py.
