# `diff` had another order on a replica that had compacted its rows

**Found by** a model in a check under load, once: 331 rows in another order at the same log position. A developer (a model) found a way to that. The
first sighting's data was not at hand, so it may have had another cause within the census, which the fix would cover too.

**How it showed.** Four VMs are in conflict, and one changes 30 times. History forgets those rows. `diff` then lists that VM first until the replica compacts,
which each does when it likes. Pages by `offset` could so skip and repeat resources, even at one replica.

**Cause.** The census judges a resource apart if over 12 forgotten rows lie in its chain, and lists those before the others. `diff` kept the census's order.

**Fix.** `diff` sorts its entries by the agents' rows, and then by the backup's. Compaction changes rows' numbers but not their order.

**Test.** `test_the_order_is_the_same_on_a_replica_that_has_compacted_its_rows`.

**Wrong guesses.** No set is iterated, and a snapshot's load changed nothing in 22 random histories. Nor did 33 ledgers of the fuzzer differ between replicas.

**Cost.** One sort of the differences.
