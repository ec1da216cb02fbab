# A fenced host that awaited a signature obeys the old store once its files go back

**Found by** an independent tester (a model). Open.

**How it showed.** A host joins a new store with a token that was made after the rebuild. It reads fenced, and awaits a signature. Its files are then restored, with no boot.
It creates a VM for the old store, on an address that the new one has given out. If `epoch renew` ran at the new store first, it refuses.

**The promise.** Agents reject every command of an older epoch. A restored host takes no commands until `epoch renew` (docs/agents.md).

**Cause.** agent/driver.py writes the copy in /run only if `memory.kernel` is this boot's, which it is not while the host waits. So that copy still names the old store.

**A fix to try.** Write any generation that was signed later than the one in that copy, whether or not the host may act on it.

**Test.** The second of tests/outsider/test_host_that_awaited_a_signature.py.
