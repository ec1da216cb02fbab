# The repair gives a silent host's renumbered guest its former address

**Found by** an independent tester (a model), whose part was the newest fixes of the OpenStack repair. Fixed.

**How it shows.** A port's fixed address is changed after the dump, and its host is silent during the repair. DHCP's agent reports the new address under the port's MAC.
After the repair, dnsmasq offers that MAC only the former address, which its host's firewall does not pass, so the guest is cut off when it renews.
The report says that the port may have been renumbered only if a rule names its group, and asks for no DHCP agent to stay stopped.

It does not end when the host reports. The second repair gives the port both addresses and locks the VM. dnsmasq then lists both, and rules for its group admit both.

**Promise.** 1 and 3: nothing running is renumbered, and the backup never overwrites an agent's report.

**Cause.** `Assignments.repair` follows DHCP only for reported ports, and `Ports._add_stand_ins` skips the entry because the dump's port has that MAC.
In the second repair, `Assignments._drop_stale` keeps the former address because DHCP lists it, which the first repair brought about.

**Fix.** The export's manifest has `unseen_leases`: what DHCP now gives to MACs that no reported port has. The tables would not do, since they also show entries that DHCP has dropped.
While a host is unseen, `Assignments.follow_unseen` gives such a guest's port those addresses and frees the ones that they replace, also in nova's copy.
A silent DHCP server's word does not count, since it may be older than the dump. The port's groups are judged by its new addresses, so it is not withheld merely for having been renumbered.

**Cost.** An export of a cloud with DHCP entries decodes all of those and all ports once more, which was not measured. Its manifest grows by a row for each such entry.

**Limits.** An address that a reported port has is not taken from it: the unseen port stays as in the dump, and the report lists it. An export from an earlier build lacks the entries.

**Test.** tests/openstack/test_unseen_ports.py, and on real daemons `test_dhcp_offers_a_guest_just_the_address_that_it_has` in tests/real/cloud/test_withheld_member.py.
