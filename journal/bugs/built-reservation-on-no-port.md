# A database passes with a built reservation's address on no port

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** A scheduler built its reserved VM after the hand-back's export. The operator added the VM and its port to the database, as `compare` asked, but the address's row still had no port.
`compare` and the hand-back passed, and the standby gave up the reservation. The next incident's `release --all` then freed the running guest's address.

**Cause.** `compare` asked for a port only where the backup had one. The standby took any row for the address as the database taking it over.

**Fix.** If a card may have a reserved address unseen, `compare` wants it on that card, and only such a row ends the reservation.

**Tests.** tests/ledger/test_reserved_on_plain_libvirt.py and tests/standby/test_next_incident.py. Each failed without its half of the fix.

**Cost.** If the database's port is not joined to the card, the reservation stays until a `match`.
