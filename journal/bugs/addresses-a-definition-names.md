# The address of a VM that no cloud owns was given to a second VM

**Found by** an independent tester (a model), parts: field, machines.

**How it showed.** The address stood in a filter's `IPV6` parameter, in a routed tap's `<ip peer>`, or, for a stopped guest, in its libvirt network's
leases or `<dhcp><host>` entries. It read `absent` in a `complete` subnet.

**Cause.** `_nic` read only the parameter `IP`. Leases were asked of the domain, which answers only while it runs, and any error was swallowed.

**Fix.** `domain._named_addresses` reads all three places. `leases.py` asks the network instead of the domain, for leases and reservations.
Only a missing network or a driver without leases counts as none; any other error makes the host blind.

**Test.** `test_an_address_that_a_card_names_is_reported` in tests/machines/test_unread.py, and
`test_a_stopped_guest_keeps_the_address_that_its_network_reserves` in tests/real/machines/test_definitions.py.

**Cost.** Three libvirt calls in each scan for each card on a libvirt network; not measured. nova's VMs have no such cards.
