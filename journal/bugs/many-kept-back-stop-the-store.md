# Thousands of kept-back addresses stopped the store

**Found by** an independent tester (a model): `clients/many_kept_back_stop_the_store`. Fixed.

**How it showed.** One provision in a /16 with 5,500 single addresses kept back took longer than a leader's term, and each next leader began it again.

**Cause.** `ranges.without` intersected and sorted all spans once for each hole. `ranges.common` compared every pair, so many pools did the same.

**Fix.** `common` sorts both sides once and bisects, and `without` intersects with the holes' complement. A cache would have left the first step as long.

**Tests.** tests/ledger/test_ranges.py compares both with sets, and counts the spans that they make. The script is right, with its control.

**Cost.** None.

## Any other slow request

Each leader had its own clock for a request, so none ever ran out. A new leader now first refuses, as `interrupted`, each provision or decision
that has waited through eight terms. It counts by the log, and judges nothing else until those refusals are saved.

**Cost.** A harmless request that waits through eight elections is refused too.

**Left out.** Work that has begun to take effect cannot be refused: an ordered create, a plan's step, or a later slice of a decision. Slices have a fixed size.

**Test.** tests/ledger/test_outlasted.py, seen to fail before. No request is known to be that slow, so it was not run on real processes.
