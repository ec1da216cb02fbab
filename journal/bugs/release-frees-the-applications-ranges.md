# A map that freed the application's own reserved range passed every check

**Found by** an independent tester (a model), whose release step deleted every range of a released subnet.

**Cause.** Reading back checked that what was staged is withheld, but not that what the dump withholds still is.

**Fix.** Each row of `read withheld` that overlaps no released range must still be kept from use. Subtracting the released ranges instead would
refuse a right map that closes a whole subnet, since addresses that were taken at the first repair are never among them.

**Test.** `tests/maps/test_doubt.py`.
