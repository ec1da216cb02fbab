# Addresses that a hypervisor holds read `absent` in the backup's subnet, and are exported under a subnet that does not exist

**Found by** an independent tester (a model). Fixed.

**How it showed.** The runbook, on plain libvirt, with a backup whose subnet is called `public`. The host's own address and a DHCP entry read `absent` in `public`, and so do its default gateway and its neighbours.
The export has them under `front-v4`, which the backup lacks. A built VM's address is exported twice: `live` in `public`, and `reserved` in `front-v4` for its DHCP entry.
The cloud is `complete`. Rollcall itself refuses to give them out, but a database that is loaded from the export has no record of them in `public`.

**The promise.** Promises 4 and 5. docs/backups.md: an address's made-up subnet is joined by `network` and `cidr`.

**Cause.** `Kept.hold` in agent/machines/hypervisor/kept.py does not mark its rows `made_up=subnet`, so `Joins.row` leaves them alone.

**Fix.** They are marked, and so are the addresses heard from a built VM. That VM's own DHCP entry is known by its port's network, and gets no row.

**Cost.** The store renames the reports of any hypervisor with such an address.

**Test.** tests/real/machines/test_hosts_holds_miss_the_backups_subnet.py, with its control.
