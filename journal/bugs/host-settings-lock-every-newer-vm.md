# A host-wide setting of nova's locked every newer VM

**Found by** an independent tester (a model), under real nova with `rx_queue_size = 512`, which Red Hat's deployments set.

**Cause.** Agents name each element of a domain that a plain one lacks, and the repair locks a VM whose record could not give it. But nova adds some from its own settings, with no record.

**Fix.** Those are no feature: a card's `rx_queue_size` and `tx_queue_size`, `perf`, `features/tcg`, SPICE's channel, and exactly the four children of `memoryBacking` that `file_backed_memory` gives.
All are from reading nova 2026.2's driver. Only the first was run.

**Dropped.** Reading each setting, to check that the domain agrees. If a host's setting has changed, a hard reboot differs with the true database too.

**Test.** tests/machines/test_features.py.
