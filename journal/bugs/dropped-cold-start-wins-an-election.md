# A replica remembers a cold start of a log that it has dropped

**Found by** an independent tester (a model), reading the fix of [restored copies](old-disk-undoes-restored-copies.md). Fixed, and never released.

**How it showed.** An old disk that rejoined by a snapshot still listed a cold start of the history that was given up. By reading, it refused good candidates, and a majority of such disks could outvote a longer log and lose acknowledged writes.

**Cause.** A follower keeps its own cold starts beyond what it has received, since its log may hold them. Installing a snapshot empties the log, and left them.

**Fix.** The install drops those beyond the snapshot. It costs at most one more small write.

**Test.** The last in tests/log/test_restored_copies.py.
