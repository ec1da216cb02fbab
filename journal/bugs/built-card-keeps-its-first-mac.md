# A card that Rollcall built reads `live` with its first MAC after that has changed

**Found by** an independent tester (a model). Fixed.

**How it showed.** A provisioned VM was defined again with another MAC, and restarted. Its port read `live` with the old one, in a `complete` cloud. Any other guest's shows the new MAC.

**The promise.** A change shows within 10 s, and `live` is what the machine has.

**Cause.** `_as_ordered` in agent/machines/hypervisor/rows.py compares the order with the card's addresses and network, but not with its MAC.

**Fix.** A card whose MAC differs from the order's is described like any other guest's. Its promised address stays held.

**Cost.** None.

**Test.** tests/real/machines/test_built_card_keeps_its_first_mac.py, with its control.
