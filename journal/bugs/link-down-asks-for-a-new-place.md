# `link-down` fails on a pool of cards, and can move a card to another bridge

**Found by** an independent tester (a model). Fixed.

**How it showed.** A guest's card is on a libvirt network of macvtap with two uplinks, or on a full `passthrough` pool. `link-down` always fails, and the advice is to draft it again.
If the network was made again with another bridge while the guest ran, `link-down` and `link-up` read done, and the card is then on the new bridge. 60201a99 is right in all three.

**The promise.** Promise 1: only the link was approved. docs/queue.md: `link-down` is the reversible remedy for an address in conflict.

**Cause.** Since [an earlier fix](link-down-rewires-its-card.md), `_set_link` in agent/machines/hypervisor/calls.py sends each card that names a network as `type='network'`.
libvirt 9.0 then asks that network for a new port.

**Fix.** The type is changed only for a card on a bridge that its running network still has.

**Test.** tests/real/machines/test_link_down_asks_for_a_new_place.py, with its control.
