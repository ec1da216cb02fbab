# `compare` passes a reserved address on a router's port

**Found by** an independent tester (a model). Fixed.

**How it shows.** An address is reserved for a VM. The database puts it on a live port that has no VM and shows only another address. `compare` says that the database matches.

**The promise.** docs/handback.md: reserved addresses "must be as the store has them".

**Cause.** `_on_another_vm` in `replica/queries/comparison.py` excuses each port with no VM, even one that is older than the reservation.

**Test.** tests/outsider/test_compare_gives_a_reservation_to_a_router.py, with its control.

**Fix.** A live port with no VM may have the address only once a machine shows it there. The cost is a doubt while a caller's new port is up without its address.
