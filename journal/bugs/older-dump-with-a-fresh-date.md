# An older dump with a fresh date made a standby forget a shelved VM's address

**Found by** a developer (a model), reading the guard against a stale copy. Fixed where a running VM shows it.

**How it showed.** A job gave the standby an older dump than the last, with a new file's date. Two nights later the store forgot an address that the true database still held.

**Cause.** The guard knew only the same backup given again.

**Fix.** A backup that lacks a reported VM which the last one had may be older, and outlives no row. That lasts until another backup comes.

**Cost.** If a database drops a VM that still runs, history ages a night later.

**What remains.** An older dump that has every running VM cannot be told from a newer one. A second, different older dump in a row passes too.

**Test.** tests/standby/test_backups_that_pass.py. It has not been run on real processes.
