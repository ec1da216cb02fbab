# An export has a reservation's address as both live and reserved

**Found by** an independent tester (a model). Fixed.

**How it showed.** An overlapping subnet had once had a reservation's address. The VM was reported with it, and the reservation still stood.
The export of a `complete` cloud had it `live` under one subnet and `reserved` under the other, where `get` said `live`.

**The promise.** Promise 5: each resource appears once in a `complete` scope.

**Cause.** The census leaves out an address that an overlapping subnet has. `set_apart.unshown` added it again, for the reservation.

**Fix.** It adds no row if a read answers with a live one of an overlapping subnet, unless a card may have the address unseen.

**Test.** tests/export/test_each_address_once.py.
