# A VM's own entry in another host's neighbour cache bars its start

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two hypervisors name one network in `networks`. The second has the first one's guest in its neighbour cache, as after any exchange of packets.
After `plan stop`, `plan start` is refused: "hv2 reports its address 10.1.0.50 as taken". The entry has the VM's own MAC. A small cache keeps a stale entry for ever,
and the refusal does not mention the cache. 10e35fd7 starts the VM.

**Promise.** A VM that a plan has stopped can be started again, unless another copy runs or another holder has its address or volume.

**Cause.** `Kept` passes over only the MACs of its own host's ports, and its `neighbour` row has no MAC. So `holders._by_report` finds no port, and takes it for a stranger's.

**Fix.** The row has its `mac`, so `_by_report` finds the VM's own port. It also has `seen`, or the store and the repair would take it for a DHCP entry.
An address with two MACs in the cache gets none, and still bars the start, as a stranger's does.

**Cost.** None.

**Test.** tests/real/machines/test_start_with_a_neighbour_entry.py
