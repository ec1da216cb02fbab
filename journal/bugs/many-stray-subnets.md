# Listings stall if a network has many subnets, and its ports hold addresses under many others

**Fixed for witnesses, open for claims.** It costs time, and gives no wrong answer.

**Found by** an independent tester (a model), who read [the fix for stray witnesses](stray-witness-and-a-dark-host.md).

**How it shows.** N subnets state one network. Ports on it hold addresses, as witnesses, under N subnets that state other networks. No ranges overlap.
The tester measured this on a machine with a load of 110 to 160:

| N = 600 | Before that fix (daf4648) | With it |
| --- | --- | --- |
| Scopes | 0.3 s | 12.6 s, and over 20 s |
| Queue | 0.3 s | Over 20 s |
| Export | 1.6 s | 64 s |
| Rebuild | 3 s | 12 s and 31 s |

With N = 200 the scopes took 1.3 s. With claims in place of witnesses, it took over 20 s before that fix too.

**Cause.** For each subnet, `Spaces._with_witnesses` works out the range of every subnet that strays onto its network. A listing so looks at every pair.

**Fix.** `ranges.Extents` indexes those ranges for each network. It is kept for one entry at most, so replicas cannot differ.

**What is still open.** A subnet that strays by a claim counts as a neighbour of every subnet on that network, whatever its range. So there the
answer itself has every pair, and an index does not help. Narrowing that rule would change proofs, and was not tried.

**Test.** `tests/ledger/test_many_stray_subnets.py` is expected to fail for claims. It counts calls of `ranges.extent`.
