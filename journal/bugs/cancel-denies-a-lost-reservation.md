# After a restore, a cancel denies a reservation that then returns

**Found by** an independent tester (a model). Fixed.

**How it shows.** A restore loses a reservation. Its caller cancels before the host with the copy is back, and gets 409 `no-such-reservation`: the request "has no reservation". The host returns, and the reservation is recovered and held, with nobody left to cancel it. After a power cut the cancel is `pending`, and ends by itself.

**The promise.** docs/provisioning.md: a restore alone loses no reservation, and a cancel is `pending` until every hypervisor has answered.

**Cause.** `cancellation` in `queries/reservations.py` takes an unknown id for proof, also one of an earlier era while a hypervisor has yet to answer.

**Fix.** [Other hosts have copies too](reservation-lost-with-its-host.md), so the store mostly knows it, and the cancel is `pending`. If it does not, the cancel is refused as
`reservation-may-exist`, until every hypervisor has answered in this era. It is not `pending`, since nothing would go on by itself.

**Cost.** That caller must cancel again.

**Tests.** tests/outsider/test_cancel_denies_a_lost_reservation.py, tests/ledger/test_forgotten_reservations.py.
