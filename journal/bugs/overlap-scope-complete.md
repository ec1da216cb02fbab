# A subnet is `complete` while an address in it is on two ports or behind a silent host, if they name an overlapping subnet

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front
and API processes, and the rules of evidence. It breaks promise 5 (and rule 3).

**How it showed.** Subnets `s` and `new` have one range on one network. Two ports have 10.1.0.6 under `new`. The address
reads `unknown` (`conflict`) within `s` too, but `subnet:s` is `complete`. It is also `complete` when the one holder is
a silent host in `new`'s reach, and the address reads `unknown` (`unreachable`) within `s`. Provisions are rightly
refused.

See tests/outsider/test_overlap_scope_complete.py, which passes without the trigger (`ROLLCALL_CONTROL=1`).

**Cause.** `identity.locate` sends a read to the overlapping subnet, but `Scopes._subnet` looks only at the subnet's own
reach, and `troubles.places` taints only the subnet that a row names.

**Fix.** A subnet is complete only if the reach of each subnet that overlaps it is covered too, and nothing in those is in doubt.

**Cost.** A conflict in one of two overlapping subnets keeps both from being `complete`, even outside the overlap.
