# A running guest's address is released and given out once its card has got another port id

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, a running guest's unfiltered card keeps its MAC, and the operator runs the runbook's `release --all`. A new VM then gets its address, in two cases.

1. The guest is newer than the backup, and on a libvirt network of Open vSwitch. Its host had heard its address, which read `reserved`, and the neighbour entry has since gone.
   The guest is powered off and on. Wired straight to the same bridge, it keeps the address.
2. Rollcall built the guest with that address. Its card was then defined again with the same MAC, to change its model.

**The promise.** Promise 5: no address is given out twice. docs/backups.md: addresses that "an earlier report gave the port" stay reserved, "and no `release` frees them while it exists".

**Cause.** `unseen.kept_until` goes by the port's id, and `port_of` in agent/machines/hypervisor/rows.py gives one card several.
On such a network libvirt makes up an `interfaceid` at each start, and a stopped guest has none. A built port is known only by its tap's name.
So the old port reads `absent`, and the new one has no address.

**Fix.** The store keeps an address while any port with the same VM and MAC is there, and history keeps the old port's last row for as long. A built port is also known by its MAC.
Using only an `interfaceid` of the saved definition lost: a migration's destination has no saved definition, so one card would have two ids at once.

**Cost.** Such a guest's port still gets a new id at each start. Each former id that had an address keeps two rows of history.

**Test.** tests/real/machines/test_restarted_card_loses_its_address.py, with its control. tests/ledger/test_card_under_another_id.py also trims history.
