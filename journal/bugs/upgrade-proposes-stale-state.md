# A leader converts a log before it has replayed all of it

**Found by** reading. Fixed.

**How it showed.** A log of 0.5.0 still held its own upgrade from 0.4.0. A leader had replayed as far as the first entry of 0.5.0, and proposed that state.
Had it been committed, it would have replaced all that 0.5.0 did later. The proposal was reproduced in one process, but not on real replicas, where it needs a tick between two deliveries of the log.

**Cause.** Any entry that the first replay did not take passed for the end of the old log.

**Fix.** Nothing is converted until an entry of today's format has come, since that follows all of the old log.

**Test.** `test_a_log_may_still_have_the_upgrade_to_0_5_0` in tests/formats/test_upgrade.py. It used to rely on that very proposal, to make its sample.

**Cost.** None.
