# A plain guest that moves to an unnamed bridge keeps its former network

**Found by** an independent tester (a model). Fixed.

**How it showed.** A plain guest is stopped, moved from a bridge in `networks` to one that only another host's `networks` names, and started. Its port
still reads `live` on the former network. Its address there, which the test enters in the host's ARP cache, is held only in the former network's
subnet, of the same range. No seal is asked for its new subnet, and a new VM gets its address. If the guest is on the new bridge from the start, the
address is held everywhere and refused.

**The promise.** docs/machines.md: what a source cannot place is a doubt, a doubtful address is held "in every subnet if need be", and an unfiltered
network needs a seal. No address is given out twice.

**Cause.** `Describer._learn` in agent/machines/hypervisor/rows.py has `learned.network = network or learned.network`. That is meant for a stopped VM,
but also outlasts a change of bridge or tag, until the agent restarts. It is not `_as_ordered`, which does the like for VMs that Rollcall has built.

**Fix.** Another fix had ended it by the time that it was reported: `_Learned` keeps the card's place, and forgets the network when that changes.

**Cost.** None.

**Test.** tests/real/machines/test_card_moved_to_an_unnamed_bridge.py, with its control.
