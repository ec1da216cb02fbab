# Two provisions at once stop every replica for good, if one port is on another network than its subnet states

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** Subnets `b` (with a registrar) and `r` have the same range on two networks, and one port on the
network of `r` has an address under `b`, which rule 3 of docs/evidence.md allows. A provision in `b` is under way, and
one in `r` takes the same address. When the later of them ends, every store fails with `KeyError` in `Reserved.remove`.
The entry is committed, so they fail again at each start: after a restart of all three, every read got 503. It needs no
fault, and no chosen address either: in a /26 both provisions pick the same one by themselves.

**Cause.** `proofs._namer` looks for reservations only under the subnet and its `mates`, and a stray neighbour is not
among those. But `jobs.reserve` puts that neighbour in `bound_in`, so `Reserved.add` overwrites the entry of the other
job for the same subnet and address. Both jobs then delete it.

Shown by `tests/outsider/test_stray_subnet_reservation_crash.py`.

**Fix.** `_namer` also looks for reservations in the subnet's neighbours, which are the subnets that `reserve` adds to. So no two jobs hold one
key, and the later provision waits or takes another address. Released versions reserved in one subnet only, so no stored log has such a pair.

**Cost.** None.
