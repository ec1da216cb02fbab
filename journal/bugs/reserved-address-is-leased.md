# libvirt's DHCP server offers a reserved address to any other guest

**Found by** an independent tester (a model). Open.

**How it showed.** A libvirt network leases 10.1.0.100 to 10.1.0.110. `reserve` of 10.1.0.105 is `reserved`, with no seal. A DHCP client with another
MAC then asks for that address, and libvirt's dnsmasq offers it. After `provision` of the same address it offers another.

**The promise.** docs/provisioning.md: `reserved` means that the addresses are proven free and held. No reserved address is given out twice.

**Cause.** Only a create calls `dhcp.reserve`. `networks.addresses_named_by` and `leases.kept_addresses` leave the dynamic range open, though the
`dnsmasq` source keeps such a range back.

**A fix to try.** Report the dynamic range, and give no reservation an address in it; or have the reserved host add the `<host>` entry.

**Test.** tests/real/machines/test_reserved_address_is_leased.py, with its control.
