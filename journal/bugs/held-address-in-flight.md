# A held address was released and given out while its VM migrated

**Found by** an independent tester (a model), part: ledger.

**How it showed.** libvirt *holds* an address (`witness=true`) when its evidence is weak. Such a VM migrated, with every row and cause
told. Its address read `reserved`, `release --all` freed it, and a new VM got it.

**Cause.** A witness's row was treated as a record, like a lease on a DHCP server, and records do not travel. Four places asked only for
claims: the judging of an address, the two that decide which addresses to judge again when a port changes, and the list of a VM's belongings.

**Fix.** An ended witness's row that names a port goes along with that port: in a flight, and while its VM has a trace. It is still no
claim, so it makes nothing `live` and clashes with nothing.

Holding it only through the list of belongings was the first idea. That reads `unconfirmed`, not `moving`, and a release made during the flight
would have freed the address at the arrival, before the new host had learned it again.

**Test.** `tests/ledger/test_parts_in_flight.py`, the tests of held addresses.

**Cost.** An address that a port once held, and lost with no cause, reads `moving` during that port's flights.
