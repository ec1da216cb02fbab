# Hosts that missed a lost rebuild are believed that there was none

**Found by** a model, by reading, and then shown in the simulator. Open.

**How it shows.** `data` is copied before the rebuild. With the other hosts cut off, the store is rebuilt and makes a VM with a caller's random UUID on hv1. The copies are restored while hv1 is silent and the others are back. After a new rebuild, the same UUID makes a second VM on hv2. If the others had stayed up, it is refused.

**The promise.** No VM is made twice. docs/promises.md excepts a random UUID of a history that no answering agent remembers, as here, but `Inquiry` is meant to notice such a history.

**Cause.** Any half of the hosts ends the inquiry (`facts/eras.py`), and a rebuild serves however few hosts it has reached. The two sets need not meet.

**Why it is open.** Awaiting every host would stop such requests wherever a rack is dark. Serving them only once more than half of the hosts remember the generation may work, but has not been tried.

**Test.** tests/sim/test_inquiry.py.
