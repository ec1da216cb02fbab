# A deleted VM comes back without its address or snapshots

**Found by** an independent tester (a model). Fixed.

**How it showed.** It leased another address, and most snapshots were refused for lack of a parent.

**Cause.** Its DHCP entry was not kept, and snapshots were numbered in no order.

**Fix.** The entry is kept as `dhcp-N-NETWORK.xml`, and the manual says to add it. The script now takes that step too. Snapshots and checkpoints are numbered parents
first, with leading zeros.

**Cost.** One more step by hand. Leaving the entry in place would keep the address for ever.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's scripts `undo_of_delete_renumbers_vm` and `undo_of_delete_loses_snapshots` pass, with their
controls.
