# `match --all` gave a new card the id of the port that it had replaced

**Found by** an independent tester (a model). Fixed.

**Cause.** A card counted as like any port of its VM on the same network, since libvirt may have made up its MAC. Nothing spoke against the pair unless an agent had reported the old card.

**Fix.** With another MAC, only a shared address joins the two. Other addresses count as a difference. If the host hides addresses, the pair is left to the operator,
and the queue does not offer `--all --new` either: a replaced card often keeps its address, which that would make releasable.

**Cost.** A cloud whose backup has MACs that its domains do not use, on hosts that hide addresses, must match each port by name or drop that column.

**Tests.** tests/ledger/test_replaced_card.py. Six cases failed before.
