# One packet from another host's guest stopped the hand-back

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hypervisor had an address on its guests' bridge. During the watch its kernel noted a guest of another host, and a minute later the batch was held again.

**Cause.** The agent holds each address of its neighbour cache. The watch excused a new address only if no guest had it, and none that went.

**Fix.** The watch passes over what was only overheard, as a row and in a port's `unclaimed` (replica/rules/row_changes.py).

**Test.** tests/handback/test_causes.py.
