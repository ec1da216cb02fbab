# The export takes a running guest's address from its port once another host has heard from it

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, the backup gives 10.1.0.11 to a running guest's unfiltered port. Another hypervisor has that address in its neighbour cache, with the port's MAC.
The export then has the address with no port, also after the entry has gone. A DHCP entry for it on the other host does the same. `compare` of that export exits 1.
After a rebuild from the export, `seal --all` and `release --all`, a new VM got the running guest's address. 60201a99 keeps the port, and refuses that request.

**The promise.** Promise 5: no address is given out twice. docs/backups.md: such a port keeps the addresses that the backup gave it.

**Cause.** `_shown` in rules/verdicts/verdicts.py shows the newest report of an unclaimed address, and `Verdict.row` prefers that to the backup's, even if it names no port.
[An earlier fix](hosts-holds-miss-the-backups-subnet.md) moved a host's holds into the backup's subnet, where they now hide its rows.

**Fix.** `_shown` passes over a hold with no port while a report names a port for the address, or a port that is there still keeps it. Such a hold also stays on its own network
if its address fits only another's range. tests/ledger/test_holds_with_no_port.py has both.

**Test.** tests/real/machines/test_hold_hides_an_addresses_port.py, with its control.
