# The cancel of a handed-back reservation says `no-such-reservation`, and frees it

**Found by** an independent tester (a model). Fixed.

**How it showed.** A reservation outlasted its hand-back, and `reservation list` showed it in the next incident. `reservation cancel` was refused
with "Request … has no reservation". Yet it had ended the reservation, and the next request got its address.

**The promise.** A refused command changes nothing.

**Cause.** The request's saved outcome stays `handed-back`, which is uncertain. So `cancellation` in `queries/reservations.py` takes it for unknown
once the reservation has gone.

**Fix.** The cancel answers `cancelled`, and says that the store holds nothing for it any more. The request itself stays `handed-back`. It costs nothing.

**Test.** tests/outsider/test_refused_cancel_frees_a_reservation.py
