# `compare` passes a database that gives one address to two ports

**Fixed:** where the database has several rows for a thing, a machine must show each.

**Found by** an independent tester (a model).

**How it shows.** The reloaded database has two rows for one address, on two ports, or two for one VM, on two hosts. If the wrong row comes first, `compare` finds nothing.
If it comes last, it is found. `handback --backup` releases the daemons on that count.

**Cause.** `diff` compares each claim with only the newest of the backup's rows for its key.

**Test.** `tests/handback/test_compare_misses.py`.
