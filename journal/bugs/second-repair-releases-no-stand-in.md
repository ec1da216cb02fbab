# A second repair released none of the addresses that a map had withheld by taking them

**Found by** an independent tester (a model), with a map like the manual's own. Fixed.

**How it showed.** The second repair said "subnets released: 1", staged no address, and dropped the holds from its record. The pool stayed empty for good.

**Cause.** A map may withhold an address by marking it as taken, with no port. The next dump then reads it as any other taken address, and a release leaves those out.
The example's map has a state of its own for them, so no test took this path. The rehearsal did, but imagined such an address as `live`, and so released nothing and passed.

**Fix.** An address is released although it is taken if an earlier repair withheld it, it has no port, and only the backup speaks of it. One that any machine shows stays taken.
That holds only in a subnet whose withheld addresses are all either taken or free by now. If some are closed in another way, the map does not withhold by taking, and a row with no port is the application's own.

**Tests.** The case `stand-ins` in tests/maps/test_incident.py.
