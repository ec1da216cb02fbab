# Thousands of kept-back addresses stopped the store

**Found by** an independent tester (a model): `clients/many_kept_back_stop_the_store`. Fixed.

**How it showed.** One provision in a /16 with 5,500 single addresses kept back took longer than a leader's term, and each next leader began it again.

**Cause.** `ranges.without` intersected and sorted all spans once for each hole. `ranges.common` compared every pair, so many pools did the same.

**Fix.** `common` sorts both sides once and bisects, and `without` intersects with the holes' complement. A cache would have left the first step as long.

**Tests.** tests/ledger/test_ranges.py compares both with sets, and counts the spans that they make. The script is right, with its control.

**Cost.** None. **Not done:** a pending item that outlasts several leaders is still tried again, so another slow step could do the same.
