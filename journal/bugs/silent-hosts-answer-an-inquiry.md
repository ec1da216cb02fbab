# Hosts that missed a lost rebuild are believed that there was none

**Found by** a model, by reading, and then shown in the simulator. Fixed.

**How it showed.** `data` is copied before the rebuild. With the other hosts cut off, the store is rebuilt and makes a VM with a caller's random UUID on hv1. The copies are restored while hv1 is silent and the others are back. After a new rebuild, the same UUID makes a second VM on hv2. If the others had stayed up, it is refused.

**The promise.** No VM is made twice.

**Cause.** Any half of the hosts ended the inquiry (`facts/eras.py`), and a rebuild served however few hosts it had reached. The two sets need not meet. A copy that had heard no host asked none.

**Fix.** `facts/majority.py`. A random UUID is served once half of the backup's hypervisors have obeyed in this incident. After a cold start before the rebuild it takes more than half, or every hypervisor that is not retired.
Attested and retired hosts count in the whole, or a lost history could shrink it until the two sets miss each other. With no hosts in the backup, the roster is the list.

**Cost.** In a first rebuild, random UUIDs wait until half have reported. If more than half never do, they are refused until a backup without those hosts is loaded. Requests that leave `vm` out wait for nothing.

**Bound.** Two rebuilds with different lists of hosts, or with none, [may still miss each other](no-record-of-an-id-is-left.md).

**Tests.** tests/ledger/test_majority.py crosses every part of two to four hosts with every other. tests/sim/test_inquiry.py required the first grant in its set-up, and now requires exactly one of the two.
