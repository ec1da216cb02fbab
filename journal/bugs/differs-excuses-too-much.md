# `differs` lets a wrong step pass

**Open. Found by** an independent tester (a model). A map that overwrote the password of every updated VM passed, and so did one that never recomputed a sum.

**Cause.** `differs` excuses a column in every row. A password needs that only in new rows. A sum needs it only because the comparison of two dumps keeps the VMs that the application deleted.

**A fix** would excuse new rows apart from old ones, and apply the deletions before comparing. Until then, a map's own `check` can test a sum.

**Test.** `tests/maps/test_differs.py`, as expected failures.
