# A card that is moved keeps its network

**Found by** an independent tester (a model). Fixed.

**How it showed.** That of a VM which Rollcall built read `live` on its first network for good.

**Cause.** The order was compared with the card's addresses only. Any guest's card also kept its network when it moved to a bridge that `networks` does not name.

**Fix.** The order stands only while the card is on its network, and what was learnt of a card ends when it moves. The ordered address stays held.

**Cost.** None.

**Tests.** tests/machines/test_reach.py. The tester's script `moved_card_keeps_its_network` and its control pass.
