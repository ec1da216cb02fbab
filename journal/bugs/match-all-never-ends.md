# `match --all` never ended, and no later decision was answered

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** The backup had a port whose VM had no row, and a guest had its MAC. After the queue's `match --all` the leader wrote about 80 entries a second for good.
No other decision began, also after every replica had restarted.

**The promise.** 6.

**Cause.** The guest was paired with a VM that the backup lacks. A word on such a pair joins nothing, so the next round found it again, and rounds had no bound.

**Fix.** A guest is paired only with a VM that has a row. The port is a lookalike of the card by itself, and holds its address until that pair is decided.
Its missing VM is no difference between them. And a round says only what no earlier round of that decision has said, so it ends whatever the pairs are. A store that is in that loop leaves it too.

**Cost.** None.

**Tests.** tests/ledger/test_match_ends.py. All five failed before.
