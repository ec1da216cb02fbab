# Elections kept a dead host `live`

**Found by** an independent tester (a model), part: log.

**How it showed.** A gateway died with its agent. The leader was then restarted every 4 s, and the host's VM read `live` for as long as that went on.

**Cause.** A new leader cannot know when a gateway last renewed, so it gave each a whole lease again.

**Fix.** The leader's list of leases, which is logged each second, now says for how long it has heard nothing. The ledger adds that up across terms, and ends the lease
when the sum passes it.

A renewal takes no entry, so the log might go on counting a silence that has ended, and end a lease that its gateway still holds. So a silence is listed only once it is over 2 s,
and a renewal that ends a listed one, or is the first of its term, adds a list. Its lease counts only once the gateway has seen that applied. Counting whole lists in place of seconds
was simpler, but forgets all of the term in which the gateway died.

**Test.** `tests/sim/test_elections.py`.

**Cost.** One more entry for each gateway after an election.

**With every gateway dead,** a leader listed nothing, so leaders that each lasted under 6 s ended no lease. It now lists each second until the leases that it
inherited have run out, which is six more entries after an election. A first attempt did that after a cold start too, which inherits none, and so failed
`test_proposals_of_one_store_commit_in_order`. [The time between terms](short-terms-keep-leases.md) now counts as well.
