# A reserved address is given out again once its lost subnet is added under another id

**Found by** an independent tester (a model). Fixed.

**How it showed.** A subnet was added, and an address in it was `reserved`. A restore lost the subnet. The store learned the reservation from
its host, and listed it. The operator added the same range to the same network under another id, and a VM was `created` with the reserved address.
If a VM has the address in place of a reservation, that request is refused.

**The promise.** No reserved address is given out twice. Subnets that overlap on one network share their addresses, and a range or network that is unknown could be any.

**Cause.** `_namer` in `rules/grants/proofs.py` counts a reservation only if its subnet is in `_kin`. A subnet that nothing describes or reports is not.
`_may_yet_take` allows for that, but only for pending creates. By reading, a new store does the same, and so does `of_address` in `holders.py`.

**Fix.** `holders.may_be_kin` is now the one rule for reservations and pending creates in a grant, and for reservations at a start.
What is promised in a subnet that nothing describes is promised in every subnet.

**Cost.** Until that subnet is added again, other networks cannot give out the same address.

**Test.** tests/outsider/test_reservation_in_a_lost_subnet.py, which failed before.
