# `link-down` takes a card off its libvirt network, and always fails on one of Open vSwitch

**Found by** an independent tester (a model). Fixed.

**How it showed.** A guest's card was on a libvirt network with `<forward mode='bridge'/>`. `link-down` and `link-up` read done, and the running card was then on the bare bridge,
with no network. A transient guest stays so after a stop and a start. By reading, a migration then looks for that bridge's name on the other host.
If the network is of Open vSwitch, the step fails with "Unable to add bridge ... Operation not supported", and the advice is to draft it again. A network with its own bridge is right.

**The promise.** Promise 1: only the link was approved. docs/queue.md: `link-up` puts the cable back.

**Cause.** libvirt prints such a running card as `type='bridge'` with a `network` in its source. `_set_link` in agent/machines/hypervisor/calls.py sends that back, and libvirt 9.0 takes it for a move to another bridge.

**Fix.** A card whose source names a network is sent as `type='network'`. A transient guest is defined from its migratable XML, which has its cards so too.

**Cost.** None.

**Test.** tests/real/machines/test_link_down_rewires_its_card.py, with its control.
