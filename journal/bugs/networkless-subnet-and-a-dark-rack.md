# A subnet with no network ignores the dark rack of one that overlaps it

**Found by** an independent tester (a model), part: backups, exports and the fixes to them.

**How it shows.** Two subnets on one network have the same range. Their agent reports that one reaches rack r1 and the other r2, which is dark. A VM there,
newer than the backup, has 10.1.0.77. If either subnet's rows have no `network`, and no known port shows it, a request for 10.1.0.77 in the first
is `created`. With both networks stated it is refused.

**The promise.** Promises 4 and 5. docs/backups.md says only that such a subnet gives out no address that another names. Leaving out a column should not prove more.

**Cause.** `Spaces.networks` says that such a subnet may be on any network, and `namers` heeds that. But `Spaces.neighbours` loops over the networks
that are shown, so it finds none, and the overlapping subnet's proof is not asked for. A subnet with a network does not count one with none as a neighbour either.

**Test.** `tests/outsider/test_networkless_subnet_and_a_dark_rack.py`. It passes with `ROLLCALL_CONTROL=1`, which states both networks.
`tests/ledger/test_backup_gaps.py` has the other cases.

**Fix.** `Spaces.possible_neighbours` adds every subnet whose range overlaps and that is not shown to be on another network. Their proofs are
needed too, and their registrars must answer, but nothing is bound there. Reads, scopes and exports had the same mistake: the address read
`absent`, and the subnet `complete`. They use the same list now. The rule is the planner's, so stored logs mean what they did. A choice that
is made before the request is logged is checked only by `apply`, so none is made in such a subnet.

**Left as it is.** A subnet that nobody describes, and whose ports show no network, has neither a range nor a network. Only the addresses that it names are held back.

**Cost.** While a host is dark, such a subnet is blocked where its range meets one that the host could use, also if that is another tenant's.
A provision there takes one more commit. Scopes and exports do work for each pair of subnets that may share a network.
