# A fenced host that awaited a signature obeys the old store once its files go back

**Found by** an independent tester (a model). Fixed.

**How it showed.** A host joins a new store with a token that was made after the rebuild. It reads fenced, and awaits a signature. Its files are then restored, with no boot.
It creates a VM for the old store, on an address that the new one has given out. If `epoch renew` ran at the new store first, it refuses.

**The promise.** Agents reject every command of an older epoch. A restored host takes no commands until `epoch renew` (docs/agents.md).

**Cause.** agent/driver.py writes the copy in /run only if `memory.kernel` is this boot's, which it is not while the host waits. So that copy still names the old store.

**Fix.** `Witness.note` also keeps a generation that the host may not act on yet, if it is the later one: by number if one key signed both, and else by date.
tests/agent/test_freshness.py crosses the two.

**Test.** The second of tests/outsider/test_host_that_awaited_a_signature.py.
